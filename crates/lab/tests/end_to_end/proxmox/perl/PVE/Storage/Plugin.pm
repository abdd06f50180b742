package PVE::Storage::Plugin;

# Empty, since Proxmox's own methods are for files: the plug-in must answer each call itself.
use v5.36;

1;

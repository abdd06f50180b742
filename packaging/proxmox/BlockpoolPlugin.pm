package PVE::Storage::Custom::BlockpoolPlugin;

# Proxmox VE's storage type "blockpool": /usr/share/doc/blockpool/proxmox.md.
# Each method passes its arguments to the program, with no shell between. All decisions are made there.

use v5.36;

use JSON::PP ();
use List::Util qw(max min);
use PVE::Tools ();

use parent qw(PVE::Storage::Plugin);

# The storage API's versions. Only from 13 on does an activation say whether a VM is starting.
my ($OLDEST_API, $NEWEST_API) = (13, 17);
# pvestatd asks all storages in turn, every 10 s.
my $STATUS_SECONDS = 5;

my %FEATURES = (
    disk => { snapshot => 1, template => 1, copy => 1, sparseinit => 1 },
    snapshot => { snapshot => 1, copy => 1 },
    template => { clone => 1, copy => 1, sparseinit => 1 },
);

# Otherwise a migration would copy each volume onto itself, and then free it.
push @PVE::Storage::Plugin::SHARED_STORAGE, type();    ## no critic (ProhibitPackageVars)

sub command ($class) {
    return qw(/usr/bin/blockpool proxmox call);
}

# Only the last argument may be undefined.
sub call_within ($class, $seconds, $storeid, $verb, @arguments) {
    pop @arguments if !defined $arguments[-1];
    my ($answer, @complaints) = ('');
    my $status = PVE::Tools::run_command(
        [$class->command(), "--storage=$storeid", $verb, '--', @arguments],
        outfunc => sub ($line) { $answer = $line },
        errfunc => sub ($line) { push @complaints, $line },
        timeout => $seconds,
        noerr => 1,
    );
    my $complaint = join ' ', @complaints;
    die(($complaint || "blockpool: $verb has ended with status $status") . "\n") if $status;
    warn "$complaint\n" if $complaint;
    my ($untainted) = $answer =~ /\A(.*)\z/s;
    return JSON::PP->new->allow_nonref->decode($untainted);
}

sub call ($class, @words) {
    return $class->call_within(undef, @words);
}

sub api ($class) {
    return max($OLDEST_API, min($NEWEST_API, PVE::Storage->APIVER));
}

sub type (@) {
    return 'blockpool';
}

sub plugindata (@) {
    return {
        content => [{ images => 1 }, { images => 1 }],
        format => [{ raw => 1 }, 'raw'],
        'sensitive-properties' => {},
    };
}

sub properties (@) {
    return {};
}

sub options (@) {
    return { map { $_ => { optional => 1 } } qw(nodes disable content bwlimit) };
}

# Proxmox calls this for every line of a listing, so it starts no program.
sub parse_volname ($class, $volname, @) {
    my $rest = qr/-([0-9]+)-[\w-]+/a;
    my ($base, $base_owner, $name, $kind, $owner) = $volname =~ m{\A(?:(base$rest)/)?((vm|base)$rest)\z}
        or die "'$volname' is not the name of a blockpool volume\n";
    return ('images', $name, $owner, $base, $base_owner, $kind eq 'base', 'raw');
}

sub volume_has_feature ($class, $scfg, $feature, $storeid, $volname, $snapshot = undef, @) {
    my $is_template = ($class->parse_volname($volname))[5];
    return $FEATURES{ $snapshot ? 'snapshot' : $is_template ? 'template' : 'disk' }{$feature};
}

# blockpool claims each name itself. Proxmox's lock would end the copy for a template after 60 s.
sub cluster_lock_storage ($class, $storeid, $shared, $timeout, $work, @arguments) {
    return scalar $work->(@arguments);
}

sub activate_storage (@) {
    return 1;
}

sub status ($class, $storeid, @) {
    my ($total, $free) = $class->call_within($STATUS_SECONDS, $storeid, 'status')->@{qw(total free)};
    return ($total, $free, $total - $free, 1);
}

sub list_images ($class, $storeid, $scfg, $vmid = undef, $volids = undef, @) {
    return $class->call($storeid, 'list', $vmid) if !$volids;
    my %is_wanted = map { $_ => 1 } @$volids;
    return [grep { $is_wanted{ $_->{volid} } } $class->call($storeid, 'list')->@*];
}

sub volume_size_info ($class, $scfg, $storeid, $volname, $timeout = undef, @) {
    my $row = $class->call_within($timeout, $storeid, 'describe', $volname);
    return wantarray ? ($row->{size}, $row->{format}, 0, $row->{parent}) : $row->{size};
}

sub path ($class, $scfg, $volname, $storeid, $snapshot = undef, @) {
    my ($vtype, undef, $owner) = $class->parse_volname($volname);
    my $uri = $class->call($storeid, 'locate', $volname, $snapshot || undef)->{uri};
    return wantarray ? ($uri, $owner, $vtype) : $uri;
}

sub qemu_blockdev_options ($class, $scfg, $storeid, $volname, $machine = undef, $options = undef, @) {
    return $class->call($storeid, 'locate', $volname, $options->{'snapshot-name'})->{blockdev};
}

sub map_volume ($class, $storeid, $scfg, $volname, @) {
    die "$storeid:$volname can't be opened as a file; keep TPM state on another storage\n";
}

# A migration copies local disks to volumes that its own process allocates. The source doesn't have those.
my %allocated_by;

sub alloc_image ($class, $storeid, $scfg, $vmid, $format, $name, $kib, @) {
    my $volname = $class->call($storeid, 'allocate', $vmid, $format, int($kib * 1024), $name || undef);
    $allocated_by{"$storeid:$volname"} = $$;
    return $volname;
}

sub activate_volume ($class, $storeid, $scfg, $volname, $snapshot = undef, $cache = undef, $hints = undef, @) {
    if ($snapshot) {
        $class->call($storeid, 'find-snapshot', $volname, $snapshot);
    } elsif ($hints->{'plugin-may-deactivate-volume'}) {
        my $is_new = (delete $allocated_by{"$storeid:$volname"} // 0) == $$;
        my ($source) = ($ENV{PVE_MIGRATED_FROM} // '') =~ /\A(.+)\z/s;    # untainted
        $class->call($storeid, 'start', $volname, $is_new ? undef : $source);
    } else {
        $class->call($storeid, 'activate', $volname);
    }
    return 1;
}

sub deactivate_volume ($class, $storeid, $scfg, $volname, $snapshot = undef, @) {
    $class->call($storeid, 'deactivate', $volname) if !$snapshot;
    return 1;
}

sub clone_image ($class, $scfg, $storeid, $volname, $vmid, $snapshot = undef, @) {
    die "a snapshot can have only full clones\n" if $snapshot;
    return $class->call($storeid, 'clone', $volname, $vmid);
}

sub create_base ($class, $storeid, $scfg, $volname, @) {
    return $class->call($storeid, 'template', $volname);
}

sub free_image ($class, $storeid, $scfg, $volname, @) {
    return $class->call($storeid, 'free', $volname);
}

sub volume_resize ($class, $scfg, $storeid, $volname, $bytes, $running = undef, $snapshot = undef, @) {
    die "a snapshot can't be resized\n" if $snapshot;
    return $class->call($storeid, 'resize', $volname, $bytes);
}

sub volume_snapshot ($class, $scfg, $storeid, $volname, $snapshot, @) {
    return $class->call($storeid, 'snapshot', $volname, $snapshot);
}

sub volume_rollback_is_possible ($class, $scfg, $storeid, $volname, $snapshot, @) {
    $class->call($storeid, 'can-revert', $volname, $snapshot);
    return 1;
}

sub volume_snapshot_rollback ($class, $scfg, $storeid, $volname, $snapshot, @) {
    return $class->call($storeid, 'revert', $volname, $snapshot);
}

sub volume_snapshot_delete ($class, $scfg, $storeid, $volname, $snapshot, @) {
    return $class->call($storeid, 'delete-snapshot', $volname, $snapshot);
}

1;

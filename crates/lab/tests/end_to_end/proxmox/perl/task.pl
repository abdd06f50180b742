#!/usr/bin/perl -T
# One task of Proxmox's: task.pl PLUG-IN CALLS COMMAND...
# CALLS is a JSON list of functions of PVE::Storage, each with its arguments. It prints what the last one returns.
use v5.36;

use JSON::PP qw(decode_json encode_json);
use PVE::Storage ();

my ($plugin, $calls, @command) = map { /\A(.*)\z/s } @ARGV;
local $ENV{PATH} = '/usr/bin:/bin';
delete local @ENV{qw(IFS CDPATH ENV BASH_ENV)};
require $plugin if !PVE::Storage::Custom::BlockpoolPlugin->can('api');
no warnings qw(once redefine);    ## no critic (ProhibitNoWarnings)
*PVE::Storage::Custom::BlockpoolPlugin::command = sub (@) { return @command };

my $storages = { ids => { map { $_ => { type => 'blockpool', shared => 1, content => { images => 1 } } } qw(pool other) } };
my @answer;
for my $call (decode_json($calls)->@*) {
    my ($function, @arguments) = @$call;
    @answer = PVE::Storage->can($function)->($storages, @arguments);
}
say encode_json(\@answer);

package PVE::Storage;

# Stands in for Proxmox's module of this name. It knows only which method each function calls, and with what.
use v5.36;

use Scalar::Util qw(tainted);
use Symbol qw(qualify_to_ref);

my $PLUGIN = 'PVE::Storage::Custom::BlockpoolPlugin';

# For functions whose first argument is a volume. Numbers stand for their further arguments.
my %METHODS = (
    path => 'path config name storage 0',
    map_volume => 'map_volume storage config name',
    qemu_blockdev_options => 'qemu_blockdev_options config storage name 0 1',
    vdisk_clone => 'clone_image config storage name 0 1',
    vdisk_create_base => 'create_base storage config name',
    vdisk_free => 'free_image storage config name',
    volume_size_info => 'volume_size_info config storage name 0',
    volume_resize => 'volume_resize config storage name 0 1',
    volume_snapshot => 'volume_snapshot config storage name 0',
    volume_rollback_is_possible => 'volume_rollback_is_possible config storage name 0',
    volume_snapshot_rollback => 'volume_snapshot_rollback config storage name 0',
    volume_snapshot_delete => 'volume_snapshot_delete config storage name 0',
    activate => 'activate_volume storage config name 0 cache 1',
    deactivate => 'deactivate_volume storage config name 0 cache',
    has_feature => 'volume_has_feature config 0 storage name 1',
);

for my $function (keys %METHODS) {
    my ($method, @order) = split ' ', $METHODS{$function};
    *{ qualify_to_ref($function) } = sub ($storages, $volume, @further) {
        my %values = (cache => {}, %further[keys @further]);
        @values{qw(storage name)} = split /:/, $volume, 2;
        $values{config} = $storages->{ids}{ $values{storage} };
        my @answer = $PLUGIN->$method(@values{@order});
        die "$method has returned tainted text\n" if grep { tainted($_) } @answer;
        return $function =~ /clone|base/ ? "$values{storage}:$answer[0]" : @answer;
    };
}

sub activate_volumes ($storages, $volumes, @further) {
    activate($storages, $_, @further) for @$volumes;
    return;
}

sub deactivate_volumes ($storages, $volumes, @further) {
    deactivate($storages, $_, @further) for @$volumes;
    return;
}

sub volume_has_feature ($storages, $feature, $volume, @further) {
    return has_feature($storages, $volume, $feature, @further);
}

sub vdisk_alloc ($storages, $id, @further) {
    my $allocate = sub { $PLUGIN->alloc_image($id, $storages->{ids}{$id}, @further) };
    return "$id:" . $PLUGIN->cluster_lock_storage($id, 1, undef, $allocate);
}

sub vdisk_list ($storages, $id, @further) {
    return { $id => $PLUGIN->list_images($id, $storages->{ids}{$id}, @further) };
}

sub storage_info ($storages) {
    my %info;
    @info{qw(total avail used active)} = $PLUGIN->status('pool', $storages->{ids}{pool}, {});
    return { pool => \%info };
}

1;

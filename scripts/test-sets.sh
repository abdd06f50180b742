# shellcheck shell=bash disable=SC2034 # The scripts that source this use them.
# The kinds of test, as nextest's filters.

clockless='package(/^blockpool-(block|disk|figures|fuzz|hits|host|pool|sim|store|workload)$/)'
check='binary(check)'
nfs='test(/^nfs::every_scene/)'
commands='binary(interrupted_commands)'
# These judge how long something takes, or need the programs that scripts/build-releases makes meanwhile.
timed='test(::timed::) | test(/^upgrading::(site_of_0_3_0|hosts_of_another_version|pinned_names|array_init_raises|floor_passes)/) | test(the_latency_and_the_ceiling_are_what_they_are_set_to)'

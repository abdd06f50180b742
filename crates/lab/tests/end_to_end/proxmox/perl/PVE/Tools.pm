package PVE::Tools;

use v5.36;

use IPC::Open3 qw(open3);
use Symbol qw(gensym);

sub run_command ($words, %options) {
    my $pid = open3(my $input, my $output, my $errors = gensym, @$words);
    while (my $line = <$output>) { $options{outfunc}->($line =~ s/\n//r) }
    while (my $line = <$errors>) { $options{errfunc}->($line =~ s/\n//r) }
    waitpid $pid, 0;
    return $?;
}

1;

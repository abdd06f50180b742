fn main() -> std::process::ExitCode {
    blockpool::cli::main()
}

//! The `vireo` command line: argument parsing and dispatch to the command modules.

mod demo;
mod dev;
mod dev_web;
mod directory;
pub mod error;
mod fleet;
mod logging;
mod mirror;
mod node;
mod node_files;
mod operator;
pub mod output;
mod signals;
mod user;

use std::{path::PathBuf, process::ExitCode};

use clap::{CommandFactory, Parser, Subcommand};

use crate::{error::CodedError, logging::LogFormat, output::Output};

/// Exit code for arguments that do not parse.
const USAGE_EXIT_CODE: u8 = 2;
/// Worker threads of every command except a node, which has one per core.
const COMMAND_THREAD_COUNT: usize = 2;

/// Parses the process arguments, runs the command and reports its error, if any.
pub fn run_command_line() -> ExitCode {
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) => return report_usage_error(error),
    };
    let output = Output::new(arguments.json);
    match start_runtime(arguments, output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<error::ReportedError>() => ExitCode::FAILURE,
        Err(error) => {
            output.print_error(&error);
            ExitCode::FAILURE
        }
    }
}

/// The global options, which every command receives.
pub struct Context {
    /// Destination of results.
    pub output: Output,
    /// Value of `--profile`.
    pub profile: Option<PathBuf>,
}

/// Federated relays that deliver each encrypted message exactly once, even while accounts move
#[derive(Parser)]
#[command(name = "vireo", version)]
struct Arguments {
    /// Print results and errors as JSON Lines on stdout
    #[arg(long, global = true, help_heading = "Global options")]
    json: bool,
    /// Directory with this device's keys and message history
    #[arg(
        long,
        global = true,
        help_heading = "Global options",
        env = "VIREO_PROFILE",
        value_name = "DIR"
    )]
    profile: Option<PathBuf>,
    /// Format of the log on stderr; the variable VIREO_LOG sets its level
    #[arg(
        long,
        global = true,
        help_heading = "Global options",
        env = "VIREO_LOG_FORMAT",
        default_value = "text"
    )]
    log_format: LogFormat,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Send messages through an account move, a crash and a lost disk on a temporary federation
    Demo,
    #[command(flatten)]
    User(user::Command),
    /// Set up or run a relay node
    #[command(subcommand)]
    Relay(RelayCommand),
    #[command(flatten)]
    Operator(operator::Command),
    /// Found, run or administer the federation's directory
    #[command(subcommand)]
    Directory(DirectoryCommand),
    /// Set up or run a standalone mirror, which stores an encrypted copy of a relay's data
    #[command(subcommand)]
    Mirror(MirrorCommand),
    /// Set up, run or inspect a fleet: many machines that serve under one URL
    Fleet(fleet::Arguments),
    /// Run a local federation, one process per node, until interrupted
    Dev(dev::Arguments),
    /// Print a shell completion script
    Completions {
        /// Shell for which to generate the script
        shell: clap_complete::Shell,
    },
}

#[derive(Subcommand)]
enum RelayCommand {
    /// Run a relay node in the foreground
    Run(node::RelayArguments),
    #[command(flatten)]
    Manage(operator::RelayCommand),
}

#[derive(Subcommand)]
enum DirectoryCommand {
    /// Run one directory node in the foreground
    Run(node::Arguments),
    #[command(flatten)]
    Manage(directory::Command),
}

#[derive(Subcommand)]
enum MirrorCommand {
    /// Write the key and the configuration of a new mirror
    Init(mirror::Options),
    /// Run a mirror in the foreground
    Run(node::Arguments),
}

fn start_runtime(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let is_node = matches!(
        arguments.command,
        Command::Relay(RelayCommand::Run(_))
            | Command::Directory(DirectoryCommand::Run(_))
            | Command::Mirror(MirrorCommand::Run(_))
    );
    let is_service =
        is_node || matches!(&arguments.command, Command::Fleet(fleet) if fleet.is_service());
    logging::init_logging(
        arguments.log_format,
        if is_service { node::LOG_FILTER } else { "error" },
    )?;
    let core_count = match arguments.command {
        // A mirror has its own thread, and its runtime only accepts connections.
        Command::Mirror(MirrorCommand::Run(_)) => 1,
        _ => std::thread::available_parallelism().map_or(1, usize::from),
    };
    // Child processes inherit the setting, so the commands that start nodes keep huge pages.
    // A relay allows them while it is busy.
    if core_count == 1
        || matches!(arguments.command, Command::User(_) | Command::Relay(RelayCommand::Run(_)))
    {
        vireo_transport::huge_pages::allow_huge_pages(false);
    }
    let context = Context { output, profile: arguments.profile };
    if let Command::Relay(RelayCommand::Run(_)) = arguments.command {
        // This thread serves the links to the mirrors.
        vireo_storage::request_short_time_slice();
        return vireo_transport::threads::run_on_threads(
            core_count,
            run_command(arguments.command, &context),
        )?;
    }
    // Work stealing costs a one-core node 7% of its CPU time; see journal/relay-runtime.md.
    let mut builder = if is_node && core_count == 1 {
        tokio::runtime::Builder::new_current_thread()
    } else {
        tokio::runtime::Builder::new_multi_thread()
    };
    if !is_node {
        builder.worker_threads(COMMAND_THREAD_COUNT);
    }
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(run_command(arguments.command, &context));
    // A pending read of stdin cannot be cancelled and would block an orderly shutdown.
    runtime.shutdown_background();
    result
}

async fn run_command(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::Demo => demo::run_command(context.output).await,
        Command::User(command) => user::run_command(command, context).await,
        Command::Operator(command) => operator::run_command(command, context).await,
        Command::Relay(RelayCommand::Run(arguments)) => node::run_relay(arguments).await,
        Command::Relay(RelayCommand::Manage(command)) => {
            operator::run_relay_command(command, context).await
        }
        Command::Directory(DirectoryCommand::Run(arguments)) => {
            node::run_directory(arguments).await
        }
        Command::Directory(DirectoryCommand::Manage(command)) => {
            directory::run_command(command, context).await
        }
        Command::Mirror(MirrorCommand::Init(options)) => {
            mirror::write_mirror_files(options, context.output)
        }
        Command::Mirror(MirrorCommand::Run(arguments)) => node::run_mirror(arguments).await,
        Command::Fleet(arguments) => fleet::run_command(arguments, context.output).await,
        Command::Dev(arguments) => dev::run_command(arguments, context.output).await,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "vireo", &mut script);
            let script = String::from_utf8(script)?;
            context.output.print_result(&serde_json::json!({ "script": script }), &script)
        }
    }
}

fn report_usage_error(error: clap::Error) -> ExitCode {
    let json = std::env::args_os()
        .take_while(|argument| argument != "--")
        .any(|argument| argument == "--json");
    if !json || !error.use_stderr() {
        error.exit();
    }
    let message = error.to_string();
    let detail = message.trim_start_matches("error: ").trim_end();
    Output::new(true).print_error(&CodedError::new("usage", detail).into());
    ExitCode::from(USAGE_EXIT_CODE)
}

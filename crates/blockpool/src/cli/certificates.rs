//! `blockpool ca`: its grammar, and what each command calls and prints.

use super::print;
use anyhow::{Context, Result, ensure};
use blockpool_admin::{CertificateRow, Operator};
use blockpool_cluster::tls::{self, Authority, PUBLIC, Serial, write_file};
use blockpool_config::Config;
use clap::{Args, Subcommand, ValueEnum};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

#[derive(Subcommand)]
pub enum CaCommand {
    /// Create a certificate authority, for a site with an etcd of its own
    Create {
        /// A folder for its keys
        dir: PathBuf,
    },
    /// Make a key and a certificate for a host, an operator, an etcd member or an NBD client
    Enrol(Enrolment),
    /// List the certificates that the cluster knows of
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Revoke an operator's or an NBD client's certificates, and cut their connections
    ///
    /// This can't be undone, but the name can be enrolled again. For a host, use `blockpool forget`.
    Revoke {
        /// Whose; all that it has been given so far
        #[arg(required_unless_present = "certificate")]
        name: Option<String>,
        /// A copy of the certificate instead, such as those under issued/ in an authority's folder
        #[arg(long, value_name = "FILE", conflicts_with = "name")]
        certificate: Option<PathBuf>,
    },
    /// Write the list of revoked certificates, for a site's own etcd
    Crl {
        /// What `blockpool ca list --json` has printed
        list: PathBuf,
        /// The authority's folder
        #[arg(long, value_name = "DIR")]
        ca: PathBuf,
        /// The folder in which to write revoked.crl
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
}

#[derive(Args)]
pub struct Enrolment {
    /// Whom it is for
    name: String,
    /// The authority's folder. Without it, run this on a host that `blockpool init` or `join` has set up
    #[arg(long, value_name = "DIR")]
    ca: Option<PathBuf>,
    /// Where to write them; for a host or an operator, this is what tls.dir names
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// What it may do
    #[arg(long, default_value = "host")]
    role: CertRole,
    /// A DNS name or IP address that is dialled to reach it; for etcd, and for a host that serves NBD over TCP
    #[arg(long = "address", value_name = "ADDRESS")]
    addresses: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum CertRole {
    Host,
    Operator,
    Etcd,
    NbdClient,
}

impl From<CertRole> for tls::CertRole {
    fn from(role: CertRole) -> tls::CertRole {
        match role {
            CertRole::Host => tls::CertRole::Host,
            CertRole::Operator => tls::CertRole::Operator,
            CertRole::Etcd => tls::CertRole::Etcd,
            CertRole::NbdClient => tls::CertRole::NbdClient,
        }
    }
}

pub async fn run(config: &Path, command: CaCommand) -> Result<()> {
    let operator = async || Operator::connect(&Config::load(config)?).await;
    match command {
        CaCommand::Create { dir } => {
            Authority::create(&dir)?;
            print::text(&format!("created {}; keep it off the hypervisors, and back it up", dir.display()));
        }
        CaCommand::Enrol(enrolment) => enrol(config, enrolment).await?,
        CaCommand::List { json } => print_list(&operator().await?.list_certificates().await?, json),
        CaCommand::Revoke { certificate: Some(file), .. } => {
            let pem = std::fs::read_to_string(&file).with_context(|| format!("can't read {}", file.display()))?;
            let serial = Serial::of_pem(&pem).with_context(|| format!("{} is no certificate", file.display()))?;
            operator().await?.revoke_unused(&[serial]).await?;
        }
        CaCommand::Revoke { name, .. } => operator().await?.revoke_name(&name.expect("it is required")).await?,
        CaCommand::Crl { list, ca, out } => {
            let revoked = read_revoked(&list).with_context(|| format!("can't read the list in {}", list.display()))?;
            let list = Authority::open(&ca)?.revocation_list(&revoked)?;
            write_file(&out, "revoked.crl", list, PUBLIC)?;
        }
    }
    Ok(())
}

async fn enrol(config: &Path, Enrolment { name, ca, out, role, addresses }: Enrolment) -> Result<()> {
    let needs_address = role == CertRole::Etcd && addresses.is_empty();
    ensure!(!needs_address, "hosts check etcd's certificate against the address that they dial; add --address");
    let authority = match &ca {
        Some(folder) => Authority::open(folder)?,
        None => crate::setup::authority(&Config::load(config)?)?,
    };
    let issued = authority.issue(role.into(), &name, &addresses, &out)?;
    let serial = issued.serial()?;
    match ca {
        Some(folder) => {
            let copy = format!("{}.{serial}.pem", name.replace('/', "_"));
            write_file(&folder.join("issued"), &copy, &issued.cert_pem, PUBLIC)?;
        }
        None => Operator::connect(&Config::load(config)?).await?.record_certificate(&serial, &name).await?,
    }
    authority.hand_out(role.into(), &issued)?;
    print::text(&format!("enrolled {name}; copy {} to it", out.display()));
    Ok(())
}

fn read_revoked(list: &Path) -> Result<BTreeSet<Serial>> {
    let rows: Vec<CertificateRow> = serde_json::from_slice(&std::fs::read(list)?)?;
    rows.iter().filter(|row| row.revoked).map(|row| Ok(row.serial.parse()?)).collect()
}

fn print_list(rows: &[CertificateRow], as_json: bool) {
    let cells = |row: &CertificateRow| {
        let state = if row.revoked { "revoked" } else { "valid" };
        [row.name.as_deref().unwrap_or("-"), &row.serial, state].map(str::to_owned)
    };
    if as_json {
        print::json(&rows);
    } else {
        print::text(&print::table(["NAME", "SERIAL", "STATE"], rows.iter().map(cells)));
    }
}

//! Running the fence agent.

use blockpool_array::{Agent, AgentConfigError, FenceConfig};
use tempfile::TempDir;

/// An agent that notes its input, says off, and ends with this code.
fn config(folder: &TempDir, code: u8) -> FenceConfig {
    let script = format!("cat >>{}/input; echo 'Status: OFF'; exit {code}", folder.path().display());
    FenceConfig {
        command: shell(folder, &script),
        grace_seconds: 0,
        supports_status: true,
        options: [("ip".into(), "pdu".into())].into(),
        hosts: [("a".into(), [("plug".into(), "7".into())].into())].into(),
    }
}

fn shell(folder: &TempDir, script: &str) -> Vec<String> {
    let path = folder.path().join("script");
    std::fs::write(&path, script).unwrap();
    vec!["sh".into(), path.display().to_string()]
}

fn input(folder: &TempDir) -> String {
    std::fs::read_to_string(folder.path().join("input")).unwrap_or_default()
}

#[tokio::test]
async fn the_agent_is_asked_for_the_status_and_only_its_code_2_means_off() {
    let folder = tempfile::tempdir().unwrap();
    for (code, is_off) in [(0, Some(false)), (1, None), (2, Some(true))] {
        assert_eq!(Agent::new(&config(&folder, code)).unwrap().is_off("a").await.ok(), is_off);
    }
    assert_eq!(input(&folder), "action=status\nip=pdu\nnodename=a\nplug=7\n".repeat(3));
}

#[tokio::test]
async fn a_code_2_that_comes_from_the_agents_interpreter_does_not_mean_off() {
    let folder = tempfile::tempdir().unwrap();
    let settings = config(&folder, 0);
    let ask = async |script: &str| {
        let command = shell(&folder, script);
        Agent::new(&FenceConfig { command, ..settings.clone() }).unwrap().is_off("a").await.ok()
    };
    for broken in ["if then", "sh -c 'if then' 2>&1", "sh -c 'if then' 2>/dev/null", "echo 'Status: ON'; exit 2"] {
        assert_eq!(ask(broken).await, None, "{broken}");
    }
    assert_eq!(ask("echo 'a warning' >&2; echo 'Status: OFF'; exit 2").await, Some(true));
    assert_eq!(ask("echo 'Status: OFF'; exit 1").await, None);
}

#[test]
fn an_agent_that_may_cut_the_power_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let off_only = Agent::new(&FenceConfig { supports_status: false, ..config(&folder, 2) });
    assert!(matches!(off_only, Err(AgentConfigError::MayCutPower)));
    let mut with_option = config(&folder, 2);
    with_option.command.push("--ip=pdu".into());
    assert!(matches!(Agent::new(&with_option), Err(AgentConfigError::HasOption(_))));
}

#[test]
fn settings_that_cannot_work_are_refused() {
    let folder = tempfile::tempdir().unwrap();
    let plain_file = folder.path().join("agent");
    std::fs::write(&plain_file, "").unwrap();
    for program in ["no-such-fence-agent", plain_file.to_str().unwrap(), folder.path().to_str().unwrap()] {
        assert!(Agent::new(&FenceConfig { command: vec![program.into()], ..config(&folder, 0) }).is_err());
    }
    assert!(Agent::new(&FenceConfig { command: Vec::new(), ..config(&folder, 0) }).is_err());
    let reboot = [("action".into(), "reboot".into())].into();
    assert!(Agent::new(&FenceConfig { options: reboot, ..config(&folder, 0) }).is_err());
}

//! A disk that waits for a fence, while its guest is tried on one host after another.

use crate::rig::Rig;
use crate::write;
use blockpool_block::HostId;

/// Host 0 wrote the disk and can't be fenced. Each of the others has tried to take it over, and host 4 still does.
fn waiting_disk(is_still_a_member: bool) -> Rig {
    let mut rig = Rig { unfenceable: Some(0), ..Rig::new(5, 64 << 20) };
    let disk = rig.create("desktop");
    for host in 0..5 {
        let client = rig.connect(host, disk);
        rig.request(host, client, write(0));
        rig.run(if host == 0 { 1 } else { 40 });
        if host == 0 {
            rig.cut_off.push(0);
            rig.set_members(usize::from(!is_still_a_member)..5, 0);
        } else if host < 4 {
            rig.logs[host].handle_disconnect(client);
        }
    }
    let waits_for: Vec<HostId> = rig.logs[4].disks()[0].waits_to_fence.iter().map(|it| it.host).collect();
    assert_eq!(waits_for, [HostId(0)]);
    rig
}

#[test]
fn healthy_hosts_are_not_fenced_while_a_dead_one_cannot_be() {
    let mut rig = waiting_disk(false);
    assert_eq!(rig.fenced, []);
    rig.unfenceable = None;
    rig.run(2);
    rig.fenced.sort();
    assert_eq!((&rig.fenced[..], rig.replies.len()), (&[0, 1, 2, 3][..], 2));
}

#[test]
fn one_takeover_fences_a_healthy_host_only_once() {
    let mut rig = waiting_disk(true);
    rig.fenced.clear();
    rig.run(60);
    assert_eq!(rig.fenced, []);
}

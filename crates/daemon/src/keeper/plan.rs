//! What a host does next about its seat in etcd. No I/O.
//!
//! Every host decides for itself. etcd admits one learner at a time, so only one can be on its way to a vote.
//!
//! A seat moves from a failure domain that has two voters to one that has none. The new member votes before the old
//! one goes, so etcd has a member to spare throughout.

use blockpool_cluster::etcd::{Census, VOTERS};
use blockpool_config::Seat;

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Rest,
    /// Save what etcd says already.
    Take(Seat),
    /// Become a learner.
    Apply,
    Promote(u64),
    Remove(u64),
    /// This other host's learner has the only place.
    WaitFor(u64),
}

pub fn cluster_id(seat: &Seat) -> Option<u64> {
    match *seat {
        Seat::Learning { cluster_id, .. } | Seat::Voting { cluster_id, .. } => Some(cluster_id),
        Seat::None | Seat::Founding { .. } => None,
    }
}

pub fn member_id(seat: &Seat) -> Option<u64> {
    match *seat {
        Seat::Learning { member_id, .. } | Seat::Voting { member_id, .. } => Some(member_id),
        Seat::None | Seat::Founding { .. } => None,
    }
}

/// A member whose data is from the time when it was alone is a quorum by itself. Any other census needs two voters,
/// which are most of them. So a lone voter unseats this host only if it has the record that the host was forgotten.
pub fn is_outdated(seat: &Seat, census: &Census) -> bool {
    match (seat, &Vec::from_iter(census.voters())[..]) {
        (Seat::Voting { member_id, .. }, [lone]) => {
            lone.id != *member_id && !census.host.as_ref().is_some_and(|it| it.retired)
        }
        _ => false,
    }
}

fn is_wanted(census: &Census) -> bool {
    let Some(host) = census.host.as_ref().filter(|host| !host.retired) else { return false };
    let would_spread = census.crowded_voters().next().is_some() && !census.domains().contains(host.domain.as_str());
    census.voters().count() < VOTERS + usize::from(would_spread)
}

/// Every voter picks the same one.
fn surplus_voter(census: &Census) -> Option<u64> {
    let crowded = census.crowded_voters().map(|voter| voter.id).max();
    crowded.or(census.voters().map(|voter| voter.id).max()).filter(|_| census.voters().count() > VOTERS)
}

pub fn next_step(seat: &Seat, census: &Census, peer_url: Option<&str>) -> Step {
    let here = census.members.iter().find(|member| Some(member.peer_url.as_str()) == peer_url);
    let is_wanted = is_wanted(census);
    match (seat, here) {
        // That member's log is lost, or its host was killed before it could note the seat.
        (Seat::None, Some(former)) => Step::Remove(former.id),
        (Seat::None, None) if is_wanted => {
            census.members.iter().find(|member| member.is_learner).map_or(Step::Apply, |rival| Step::WaitFor(rival.id))
        }
        (Seat::None, None) => Step::Rest,
        (_, None) => Step::Take(Seat::None),
        (Seat::Learning { member_id, .. } | Seat::Voting { member_id, .. }, Some(other)) if other.id != *member_id => {
            Step::Take(Seat::None)
        }
        (Seat::Voting { .. }, Some(_)) => surplus_voter(census).map_or(Step::Rest, Step::Remove),
        (_, Some(me)) if !me.is_learner => Step::Take(Seat::Voting { cluster_id: census.cluster_id, member_id: me.id }),
        (_, Some(me)) if is_wanted => Step::Promote(me.id),
        (_, Some(me)) => Step::Remove(me.id),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use blockpool_block::Incarnation;
    use blockpool_cluster::etcd::{EtcdMember, HostEntry, host_id};

    const ME: u64 = 9;
    const LEARNING: Seat = Seat::Learning { cluster_id: 1, member_id: ME, peers: String::new() };
    const VOTING: Seat = Seat::Voting { cluster_id: 1, member_id: ME };

    fn step(seat: &Seat, voters: &[u64], learner: Option<u64>, is_host_known: bool) -> Step {
        next_step(seat, &census(voters, learner, is_host_known), Some("9"))
    }

    fn census(voters: &[u64], learner: Option<u64>, is_host_known: bool) -> Census {
        let member = |id: u64| EtcdMember {
            id,
            peer_url: id.to_string(),
            client_url: None,
            is_learner: Some(id) == learner,
            domain: None,
        };
        let members = voters.iter().copied().chain(learner).map(member).collect();
        let host = is_host_known.then(host);
        Census { cluster_id: 1, revision: 1, members, revoked: [].into(), certificates: 0, cluster: None, host }
    }

    fn host() -> HostEntry {
        HostEntry {
            id: Incarnation { host: host_id("me"), run: 1 },
            name: "me".into(),
            domain: "c".into(),
            address: ([192, 0, 2, 9], 7400).into(),
            is_forwarded: false,
            nbd_socket: None,
            replicas: 1,
            release: Default::default(),
            version: None,
            wished_replicas: None,
            retired: false,
            powered_off: false,
            replaced: Vec::new(),
        }
    }

    #[test]
    fn a_seat_moves_only_from_a_crowded_domain_to_one_without_a_voter() {
        let step = |seat, voters: &[u64], learner, domains: &str| {
            let mut census = census(voters, learner, true);
            census.members.iter_mut().zip(domains.chars()).for_each(|(it, domain)| it.domain = Some(domain.into()));
            next_step(&seat, &census, Some("9"))
        };
        assert_eq!(step(Seat::None, &[1, 2, 3], None, "aab"), Step::Apply);
        assert_eq!(step(LEARNING, &[1, 2, 3], Some(ME), "aabc"), Step::Promote(ME));
        assert_eq!(step(VOTING, &[1, 2, 3, ME], None, "aabc"), Step::Remove(2));
        assert_eq!(step(VOTING, &[1, 2, ME], None, "aac"), Step::Rest);
        assert_eq!(step(Seat::None, &[1, 2, 3], None, "aac"), Step::Rest);
        assert_eq!(step(Seat::None, &[1, 2, 3], None, "abd"), Step::Rest);
        assert_eq!(step(Seat::None, &[1, 2, 3, 4], None, "aabd"), Step::Rest);
    }

    #[test]
    fn a_lone_voter_unseats_only_a_host_that_it_has_forgotten() {
        assert!(is_outdated(&VOTING, &census(&[1], None, false)));
        assert!(is_outdated(&VOTING, &census(&[1], Some(2), true)));
        assert!(!is_outdated(
            &VOTING,
            &Census { host: Some(HostEntry { retired: true, ..host() }), ..census(&[1], None, false) }
        ));
        assert!(!is_outdated(&VOTING, &census(&[1, 2], None, true)));
        assert!(!is_outdated(&VOTING, &census(&[ME], None, true)));
        assert!(!is_outdated(&LEARNING, &census(&[1], Some(ME), true)));
    }

    #[test]
    fn a_free_seat_is_taken_by_way_of_learning_and_by_one_host() {
        assert_eq!(step(&Seat::None, &[1, 2], None, true), Step::Apply);
        assert_eq!(step(&Seat::None, &[1, 2], Some(3), true), Step::WaitFor(3));
        assert_eq!(step(&Seat::None, &[1, 2, 3], None, true), Step::Rest);
        assert_eq!(step(&LEARNING, &[1, 2], Some(ME), true), Step::Promote(ME));
        assert_eq!(step(&LEARNING, &[1, 2, 3], Some(ME), true), Step::Remove(ME));
        assert_eq!(step(&LEARNING, &[1, 2, ME], None, true), Step::Take(VOTING));
        assert_eq!(step(&Seat::Founding { token: 0 }, &[ME], None, false), Step::Take(VOTING));
    }

    #[test]
    fn a_forgotten_host_gets_no_vote_and_a_lost_member_is_replaced() {
        assert_eq!(step(&Seat::None, &[1], None, false), Step::Rest);
        assert_eq!(step(&LEARNING, &[1], Some(ME), false), Step::Remove(ME));
        assert_eq!(step(&VOTING, &[1, 2, ME], None, false), Step::Rest);
        assert_eq!(step(&VOTING, &[1, 2], None, false), Step::Take(Seat::None));
        assert_eq!(step(&Seat::None, &[1, 2, ME], None, true), Step::Remove(ME));
    }
}

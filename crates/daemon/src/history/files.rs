//! The two files in which a host keeps its figures, on its own disk. Together they take at most 32 MiB.

use super::ring::Ring;
use crate::activity::{Records, Upto};
use blockpool_block::DiskId;
use blockpool_figures::{Boot, Digest, Period, Span, Stage, UnixMillis};
use std::io;
use std::path::Path;

/// Thirty days have 259,200, and each start of the daemon adds one.
const PERIODS: u64 = 262_144;
const PERIOD_BYTES: usize = 64;
/// Over a thousand a day.
const BOOTS: u64 = 32_768;
/// A disk's name may have 200.
const BOOT_BYTES: usize = 512;

pub struct Files {
    periods: Ring<Period>,
    boots: Ring<Boot>,
    /// Those of the next period and of this daemon's first boot, once the files have been read for them.
    numbers: Option<(u64, u64)>,
    /// Why this daemon has last lost figures, and when.
    failure: Option<(String, UnixMillis)>,
}

impl Files {
    pub fn new(folder: &Path) -> Files {
        let periods = Ring::new(folder.join("periods"), PERIOD_BYTES, PERIODS);
        Files { periods, boots: Ring::new(folder.join("boots"), BOOT_BYTES, BOOTS), numbers: None, failure: None }
    }

    pub fn save(&mut self, now: UnixMillis, records: Records) {
        let Err(error) = self.try_to_save(now, records) else { return };
        if self.failure.replace((error.to_string(), now)).is_none() {
            tracing::warn!(%error, "can't keep this host's figures for `blockpool report`");
        }
    }

    fn try_to_save(&mut self, now: UnixMillis, Records { upto, period, boots }: Records) -> io::Result<()> {
        let (next_period, first_boot) = match &mut self.numbers {
            Some(numbers) => numbers,
            unknown => unknown.insert((self.periods.next_number()?, self.boots.next_number()?)),
        };
        let dated = boots.into_iter().map(|(number, age, boot)| {
            (first_boot.wrapping_add(number), Boot { began: now.saturating_sub(age.as_millis() as u64), ..boot })
        });
        self.boots.put(&Vec::from_iter(dated))?;
        if !period.is_idle() {
            self.periods.put(&[(*next_period, Period { began: now.saturating_sub(period.millis), ..period })])?;
            *next_period = next_period.wrapping_add((upto == Upto::EndOfPeriod).into());
        }
        Ok(())
    }

    pub fn digest(&self, span: &Span) -> Digest {
        let (mut digest, mut has_wrapped, mut earliest) = (Digest::new(span), false, UnixMillis::MAX);
        let periods = self.periods.for_each_noting_loss(|_, period| {
            digest.add_period(span, &period);
            period.began >= span.since
        });
        let boots = self.boots.for_each_noting_loss(|number, boot| {
            let began = boot.began;
            (has_wrapped, earliest) = (has_wrapped || self.boots.has_wrapped_at(number), earliest.min(began));
            digest.add_boot(span, self.as_of_now(number, boot));
            began >= span.since
        });
        let has_lost = periods.and_then(|periods| Ok(periods | boots?));
        let failure = self.failure.as_ref().filter(|(_, at)| *at >= span.since);
        digest.gap = (has_lost.as_ref().err().map(|error| format!("it can't read its figures: {error}")))
            .or(failure.map(|(why, _)| format!("it has failed to keep some of its figures: {why}")))
            .or(matches!(has_lost, Ok(true)).then(|| "some of those on its own disk are damaged".into()))
            .or((has_wrapped && earliest > span.since).then(|| format!("it keeps only its last {BOOTS} boots")));
        digest
    }

    pub fn last_boot(&self, disk: DiskId) -> Option<Boot> {
        let mut last = None::<(u64, Boot)>;
        let keep_later = |number, boot: Boot| {
            if boot.disk == disk && last.as_ref().is_none_or(|(earlier, _)| *earlier < number) {
                last = Some((number, boot));
            }
        };
        self.boots.for_each(keep_later).ok().and(last).map(|(number, boot)| self.as_of_now(number, boot))
    }

    /// An earlier daemon's boot is no longer under way.
    fn as_of_now(&self, number: u64, mut boot: Boot) -> Boot {
        if boot.stage == Stage::UnderWay && self.numbers.is_none_or(|(_, first_own)| number < first_own) {
            boot.stage = Stage::CutShort;
        }
        boot
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use blockpool_figures::{Cause, KEPT_FOR, PERIOD, Reads, Waits};
    use std::fs;
    use std::time::Duration;

    const START: UnixMillis = 1_800_000_000_000;

    fn boot(disk: u64, stage: Stage, wait: Duration) -> Boot {
        let mut waits = Waits::default();
        Cause::ALL.into_iter().for_each(|cause| waits.add(cause, wait / Cause::ALL.len() as u32));
        let sources = Reads { local: 1 << 40, remote: 1 << 40, array: 1 << 40 };
        Boot { disk: DiskId(disk), name: "n".repeat(200), began: 0, stage, waits, requests: 1 << 40, sources }
    }

    fn records(array_ops: u64, boots: impl IntoIterator<Item = (u64, Boot)>) -> Records {
        let period = Period { millis: PERIOD.as_millis() as u64, array_ops, ..Period::default() };
        let boots = boots.into_iter().map(|(number, boot)| (number, Duration::ZERO, boot)).collect();
        Records { upto: Upto::EndOfPeriod, period, boots }
    }

    #[test]
    fn figures_outlive_a_daemon_and_damage_costs_only_what_it_hits() {
        let (folder, second) = (tempfile::tempdir().unwrap(), Duration::from_secs(1));
        let mut files = Files::new(folder.path());
        files.save(START, records(5, [(0, boot(1, Stage::UnderWay, second)), (1, boot(2, Stage::UnderWay, second))]));
        files.save(START + 5000, Records { upto: Upto::Now, ..records(3, []) });
        files.save(START + 10_000, records(7, [(0, boot(1, Stage::Over, 2 * second))]));
        let mut files = Files::new(folder.path());
        files.save(START + 20_000, records(9, [(0, boot(1, Stage::UnderWay, 3 * second))]));
        let span = Span::last(Duration::from_secs(30), START + 20_000);
        let digest = files.digest(&span);
        let slowest = Vec::from_iter(digest.slowest.iter().map(|it| (it.waits.total().as_secs(), it.stage)));
        assert_eq!(slowest, [(3, Stage::UnderWay), (2, Stage::Over), (1, Stage::CutShort)]);
        assert_eq!((digest.array_ops, digest.gap), (vec![5, 7, 9, 0], None));
        assert_eq!(files.last_boot(DiskId(1)), digest.slowest.first().cloned());

        let mut bytes = fs::read(folder.path().join("periods")).unwrap();
        bytes[PERIOD_BYTES + 9] ^= 1;
        fs::write(folder.path().join("periods"), &bytes[..bytes.len() - 1]).unwrap();
        assert_eq!(files.digest(&span).array_ops, [5, 0, 0, 0]);
    }

    #[test]
    fn a_report_is_told_of_damage_unless_that_is_older_than_its_span() {
        for (name, slot_bytes) in [("periods", PERIOD_BYTES), ("boots", BOOT_BYTES)] {
            let folder = tempfile::tempdir().unwrap();
            let (path, mut files) = (folder.path().join(name), Files::new(folder.path()));
            for number in 0..10 {
                files.save(START + number * 10_000, records(1, [(number, boot(1, Stage::Over, PERIOD))]));
            }
            let whole = fs::read(&path).unwrap();
            let has_gaps = |bytes: &[u8]| {
                fs::write(&path, bytes).unwrap();
                [30, 200].map(|last| files.digest(&Span::last(Duration::from_secs(last), START + 90_000)).gap.is_some())
            };
            let zeroed = |slot: usize| {
                let mut bytes = whole.clone();
                bytes[slot * slot_bytes..][..slot_bytes].fill(0);
                bytes
            };
            assert_eq!(has_gaps(&whole), [false, false], "{name}");
            assert_eq!(has_gaps(&zeroed(1)), [false, true], "{name}");
            assert_eq!(has_gaps(&zeroed(8)), [true, true], "{name}");
            assert_eq!(has_gaps(&whole[..whole.len() - 1]), [true, true], "{name}");
        }
    }

    #[test]
    fn forty_busy_days_take_bounded_room_and_the_last_thirty_are_whole() {
        let (folder, periods) = (tempfile::tempdir().unwrap(), 40 * 8640);
        let (files, end) = (Files::new(folder.path()), START + periods * 10_000);
        let sources = Reads { local: 1 << 34, remote: 1 << 34, array: 1 << 34 };
        let busy = |number| {
            let began = START + number * 10_000;
            Period {
                began,
                millis: 10_000,
                array_ops: 1 << 30,
                guest_ops: 1 << 30,
                sources,
                oldest_unlogged_millis: end,
            }
        };
        files.periods.put(&Vec::from_iter((0..periods).map(|number| (number, busy(number))))).unwrap();
        let nth = |number| Boot { began: START + number * 100_000, ..boot(number, Stage::Over, KEPT_FOR) };
        files.boots.put(&Vec::from_iter((0..periods / 10).map(|number| (number, nth(number))))).unwrap();
        let digest = files.digest(&Span::last(KEPT_FOR, end));
        assert_eq!((digest.array_ops.iter().sum::<u64>() >> 30, digest.boots.len()), (30 * 8640, 30 * 864));
        assert_eq!(digest.gap, None);
        let bytes: u64 = fs::read_dir(folder.path()).unwrap().map(|it| it.unwrap().metadata().unwrap().len()).sum();
        assert!(bytes <= 32 << 20, "{bytes}");

        let late = |number| (number, Boot { began: end, ..nth(number) });
        files.boots.put(&Vec::from_iter((periods / 10..periods / 10 + 10_000).map(late))).unwrap();
        assert!(files.digest(&Span::last(KEPT_FOR, end)).gap.unwrap().contains("only its last"));
    }

    #[test]
    fn a_report_is_told_of_figures_that_could_not_be_kept() {
        let folder = tempfile::tempdir().unwrap();
        let (path, span) = (folder.path().join("figures"), Span::last(PERIOD, START));
        let mut files = Files::new(&path);
        fs::write(&path, "in the way").unwrap();
        files.save(START, records(1, []));
        assert!(files.digest(&span).gap.unwrap().contains("can't read"));
        fs::remove_file(&path).unwrap();
        assert!(files.digest(&span).gap.unwrap().contains("failed to keep"));
        assert_eq!(files.digest(&Span::last(PERIOD, START + 60_000)).gap, None);
    }
}

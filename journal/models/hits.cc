// An explicit-state model of reads that skip the driver: rule S17 of RULES.md, on top of the lease that store.cc checks.
// Usage: hits [writes=N] [takeovers=N] [leases=N] [planted bug]. README.md says what is modelled and what is not.
#include "search.h"

int writes = 2, takeovers = 2, leases = 1;  // leases: how many may run out
constexpr int BLOCKS = 2, ALL = (1 << BLOCKS) - 1, MOST_WRITES = 5, MOST_PUBLICATIONS = 2, ABSENT = -1;

#define BUGS(X)                                                                                        \
  X(none) X(commit_keeps_entry) X(answer_before_withdrawal) X(version_before_withdrawal) X(no_version) \
  X(late_fill) X(hit_without_lease) X(clock_before_request) X(seal_keeps_publication)                  \
  X(reset_keeps_publication) X(entries_outlive_publication) X(closed_connection_hits)
#define ENUM(name) name,
#define NAME(name) #name,
enum Bug { BUGS(ENUM) } bug = none;
const std::vector<std::string> bugNames = {BUGS(NAME)};

// For each block, the number of the last write to it.
using Content = std::array<signed char, BLOCKS>;
constexpr Content NOTHING = {ABSENT, ABSENT};

struct Publication {
  Content entries = NOTHING;
  bool isOpen = false;
  signed char lease = ABSENT;  // the last lease that the driver has copied to it
  auto operator<=>(const Publication&) const = default;
};

enum Commit : signed char { IDLE, FIRST, SECOND, THIRD, LAST };
enum Read : signed char { WAITING, ARRIVED, TAKING, TAKEN = TAKING + BLOCKS, CLOCKED, OVER };

struct State {
  // The disk. A write is `begun` once it may be seen, and `answered` once it must be.
  std::array<Content, MOST_WRITES + 1> history = {};
  signed char begun = 0, answered = 0, moves = 0;
  // The driver. Leases are numbered, and those below `time` have run out.
  bool owns = true, isClosed = false;
  signed char lease = 0, time = 0, mask = 0, publications = 0, current = ABSENT, subscribed = ABSENT;
  Commit commit = IDLE;
  Content own = {}, loading = NOTHING;
  std::array<Publication, MOST_PUBLICATIONS> published = {};
  // The thread, with one read of all blocks.
  Read read = WAITING;
  bool cameAfterClose = false, hasVersionRisen = false;
  signed char floor = 0, reading = ABSENT, clock = 0;
  Content taken = NOTHING;
  auto operator<=>(const State&) const = default;

  void write(int blocks) {
    history[begun + 1] = history[begun], begun++;
    for (int block = 0; block < BLOCKS; block++)
      if (blocks >> block & 1) history[begun][block] = begun;
  }
  void endPublication() {
    if (current != ABSENT) published[current].isOpen = false;
    current = ABSENT;
  }
};

using Steps = std::vector<Next<State>>;

template <class Change>
void add(Steps& out, const State& from, const char* step, Change change) {
  out.push_back({step, from});
  State& s = out.back().state;
  change(s);
  if (s.commit == IDLE) s.mask = 0;
  for (int i = 0; i < MOST_PUBLICATIONS; i++)
    if (i != s.current && i != s.subscribed && i != s.reading) s.published[i] = {};
}
#define STEP(text, ...) add(out, from, text, [&](State& s) { __VA_ARGS__; })

void commitSteps(const State& from, Steps& out) {
  enum Action { TAKE_OUT_0, TAKE_OUT_1, RAISE, ANSWER };
  std::array order = {TAKE_OUT_0, TAKE_OUT_1, RAISE, ANSWER};
  if (bug == answer_before_withdrawal) order = {ANSWER, TAKE_OUT_0, TAKE_OUT_1, RAISE};
  if (bug == version_before_withdrawal) order = {RAISE, TAKE_OUT_0, TAKE_OUT_1, ANSWER};
  Action action = order[from.commit - FIRST];
  const char* texts[] = {"block 0 is withdrawn", "block 1 is withdrawn", "the version rises", "the write is answered"};
  add(out, from, texts[action], [&](State& s) {
    s.commit = s.commit == LAST ? IDLE : Commit(s.commit + 1);
    if (action == ANSWER) s.answered = s.begun;
    else if (s.current == ABSENT) return;
    else if (action == RAISE) s.hasVersionRisen |= s.reading == s.current;
    else if (s.mask >> action & 1 && bug != commit_keeps_entry) s.published[s.current].entries[action] = ABSENT;
  });
}

void ownerSteps(const State& from, Steps& out) {
  if (from.begun < writes) {
    for (int mask = 1; mask <= ALL; mask++)
      STEP("a write commits", s.write(mask), s.own = s.history[s.begun], s.mask = mask, s.commit = FIRST);
    STEP("the disk is reset", if (bug != reset_keeps_publication) s.endPublication();
         s.write(ALL), s.own = s.history[s.begun], s.answered = s.begun);
  }
  if (from.lease < from.time) STEP("a new lease comes", s.lease = s.time);
  if (from.moves < takeovers)
    STEP("the owner is sealed, and says so", s.owns = false, s.moves++;
         if (bug == seal_keeps_publication) s.current = ABSENT; else s.endPublication());
  if (from.lease < from.time) return;
  if (from.current == ABSENT && from.publications < MOST_PUBLICATIONS)
    STEP("a publication begins", s.current = s.publications++, s.published[s.current].isOpen = true;
         if (bug == entries_outlive_publication && s.current) s.published[s.current].entries = s.published[s.current - 1].entries);
  if (from.current == ABSENT) return;
  STEP("the lease is copied", s.published[s.current].lease = s.lease);
  if (!from.isClosed) STEP("the connection subscribes", s.subscribed = s.current);
  for (int block = 0; block < BLOCKS; block++) STEP("a block is published", s.published[s.current].entries[block] = s.own[block]);
  if (bug != late_fill) return;
  if (from.loading == NOTHING) STEP("a load begins", s.loading = s.own);
  else STEP("what was loaded is published", s.published[s.current].entries = s.loading);
}

void threadSteps(const State& from, Steps& out) {
  if (from.read == WAITING) {
    if (bug == clock_before_request) STEP("the thread reads the clock", s.clock = s.time);
    STEP("a read comes", s.read = ARRIVED, s.floor = s.answered, s.cameAfterClose = s.isClosed);
  } else if (from.read == ARRIVED && from.subscribed != ABSENT) {
    STEP("the thread notes the version", s.read = TAKING, s.reading = s.subscribed);
  } else if (from.read >= TAKING && from.read < TAKEN) {
    int block = from.read - TAKING;
    if (from.published[from.reading].entries[block] != ABSENT)
      STEP("the thread takes a block", s.taken[block] = s.published[s.reading].entries[block], s.read = Read(s.read + 1));
  } else if (from.read == TAKEN) {
    STEP("the thread reads the clock", s.read = CLOCKED; if (bug != clock_before_request) s.clock = s.time);
  } else if (from.read == CLOCKED) {
    const Publication& it = from.published[from.reading];
    if (from.hasVersionRisen && bug != no_version) return;
    if (!it.isOpen || (it.lease < from.clock && bug != hit_without_lease)) return;
    STEP("the thread answers", s.read = OVER);
    auto first = from.history.begin(), end = first + from.begun + 1, found = std::find(first, end, from.taken);
    out.back().bad = from.cameAfterClose ? "closed-reads" : found == end ? "never-had" : found < first + from.floor ? "stale-read" : nullptr;
  }
}

Steps successors(const State& from) {
  Steps out;
  threadSteps(from, out);
  if (from.time <= from.lease && from.time < leases) STEP("a lease runs out", s.time++);
  // The driver may stand still for ever, so another host needs only the end of its lease (S5).
  if ((!from.owns || from.lease < from.time) && from.commit == IDLE && from.begun < writes && from.moves <= takeovers)
    for (int mask = 1; mask <= ALL; mask++) STEP("another owner answers a write", s.write(mask), s.answered = s.begun);
  bool isDeposed = from.own != from.history[from.begun];
  if (from.commit != IDLE) commitSteps(from, out);
  else if (from.owns && !isDeposed) ownerSteps(from, out);
  else if (from.owns) STEP("the owner learns that it is none", s.owns = false, s.moves++, s.endPublication());
  else if (from.moves < takeovers) STEP("the host takes the disk over", s.owns = true, s.moves++, s.own = s.history[s.begun], s.lease = s.time);
  if (!from.isClosed) STEP("the connection is superseded", s.isClosed = true; if (bug != closed_connection_hits) s.subscribed = ABSENT);
  return out;
}

int main(int argc, char** argv) {
  bool trace = false;
  for (std::string arg : std::vector<std::string>(argv + 1, argv + argc)) {
    auto name = std::ranges::find(bugNames, arg);
    if (name != bugNames.end()) bug = Bug(name - bugNames.begin());
    else if (arg == "trace=1") trace = true;
    else if (sscanf(arg.c_str(), "writes=%d", &writes) + sscanf(arg.c_str(), "takeovers=%d", &takeovers) +
                 sscanf(arg.c_str(), "leases=%d", &leases) != 1 || writes > MOST_WRITES)
      return fprintf(stderr, "bad argument: %s\n", arg.c_str()), 2;
  }
  search<State>(successors, [](const State& s) { return s.read == OVER; }, trace);
}

// An explicit-state model, with time, of a host that reads a closed disk: rule S18 of RULES.md.
// With lone=1 it is an owner without a peer (S15), whom the head itself lists.
// Usage: readers [array_back=N] [etcd_back=N] [etcd_copy=1] [lone=1] [planted bug]. README.md says what is modelled and what is not.
#include "search.h"

int arrayBack = 0, etcdBack = 0;  // how often each may go back
int etcdCopy = 0;                 // whether takers may come to use a copy of etcd
int lone = 0;
constexpr int GAP = 3, NOTICE = 3, NEVER = GAP;

#define BUGS(X)                                                                                       \
  X(none) X(reader_unlisted) X(join_after_notice) X(join_without_array) X(etcd_confirms)              \
  X(raise_passes_readers) X(short_notice) X(array_not_asked_again) X(answer_keeps_question)           \
  X(gap_from_answer) X(earlier_question_confirms)
#define ENUM(name) name,
#define NAME(name) #name,
enum Bug { BUGS(ENUM) } bug = none;
const std::vector<std::string> bugNames = {BUGS(NAME)};

// etcd's entry. All but RAISED are of the closed head.
enum Entry : signed char { BARE, LISTED, NOTICED, DISMISSED, RAISED, ENTRIES };
// A question is answered by its witness at one moment, and the answer arrives at a later one.
enum Stage : signed char { IDLE, SENT, YES, NO };
enum Asked { ARRAY, ETCD, JOIN, LOOK, QUESTIONS };
enum Taker : signed char { AWAY, RENAMED, WAITING, CHECKED, SERVING };

struct Question {
  Stage stage = IDLE;
  signed char age = 0;
  bool isAfterRead = false;
  auto operator<=>(const Question&) const = default;
};

struct State {
  bool isRenamed = false, isWritten = false;
  Entry entry = lone ? LISTED : BARE, original = ENTRIES;  // the reader keeps the original, once there is a copy
  signed char formerEntries = 1 << entry, arrayBacks = 0, etcdBacks = 0;
  Taker taker = AWAY;
  signed char waited = 0;
  // The reader. Its watch is unbroken while the last confirmation's question is younger than GAP.
  signed char confirmedAge = NEVER;
  std::array<Question, QUESTIONS> questions = {};
  bool hasRead = false, isReadAfterWrite = false;
  auto operator<=>(const State&) const = default;

  bool isUnbroken() const { return confirmedAge < GAP; }
  void store(Entry next) { entry = next, formerEntries |= 1 << next; }
  Entry seen() const { return original == ENTRIES ? entry : original; }
  void change(Entry next) { original == ENTRIES ? store(next) : void(original = next); }
  void breakOff() { confirmedAge = NEVER, questions = {}; }
};

using Steps = std::vector<Next<State>>;
#define STEP(text, ...) (out.push_back({text, from}), [&](State& s) { __VA_ARGS__; }(out.back().state))

bool answer(State& s, int asked) {
  if (asked == ARRAY) return !s.isRenamed;
  if (asked == LOOK) return (!s.isRenamed || bug == join_without_array) && s.seen() != RAISED;
  if (asked == JOIN && bug == reader_unlisted) return s.seen() == BARE;
  if (asked == JOIN && s.seen() == BARE) s.change(LISTED);
  if (asked == JOIN && bug == join_after_notice) return s.seen() != RAISED;
  return s.seen() == LISTED;
}

void readerSteps(const State& from, Steps& out) {
  if (!from.hasRead) STEP("a read comes", s.hasRead = true, s.isReadAfterWrite = s.isWritten);
  if (from.isUnbroken()) STEP("the reader ends its watch", s.breakOff());
  else if (!lone && from.seen() == LISTED && from.questions == State{}.questions) STEP("it leaves the list", s.change(BARE));
  const char* asks[] = {"it asks the array", "it asks etcd", "it asks to be listed"};
  const char* answers[] = {"the array answers", "etcd answers", "etcd answers the join", "both answer a look"};
  for (int asked = 0; asked < QUESTIONS; asked++) {
    const Question& it = from.questions[asked];
    bool mayAsk = asked < JOIN ? from.isUnbroken() : asked == JOIN && !from.isUnbroken() && from.questions == State{}.questions;
    if (it.stage == IDLE && mayAsk) STEP(asks[asked], s.questions[asked] = {SENT, 0, s.hasRead});
    if (it.stage == SENT) STEP(answers[asked], s.questions[asked].stage = answer(s, asked) ? YES : NO);
    if (it.stage != IDLE) STEP("a question fails", s.questions[asked] = {});
    if (it.stage == NO) STEP("a denial breaks the watch", s.breakOff());
    if (it.stage == YES && asked == JOIN) STEP("it looks", s.questions[LOOK] = {SENT, it.age, it.isAfterRead}, s.questions[JOIN] = {});
    if (asked == ETCD && bug != etcd_confirms) continue;
    if (it.stage != YES || asked == JOIN || (asked < JOIN && !from.isUnbroken())) continue;
    STEP("the head is confirmed", s.confirmedAge = bug == gap_from_answer ? 0 : std::min(s.confirmedAge, it.age), s.questions[asked] = {});
    bool servesRead = it.isAfterRead || bug == earlier_question_confirms;
    if (servesRead && from.isReadAfterWrite) out.back().bad = "stale-read";
  }
}

void takerSteps(const State& from, Steps& out) {
  if (from.taker == AWAY && from.entry != RAISED) STEP("a taker renames the head", s.isRenamed = true, s.taker = RENAMED);
  if (from.taker == SERVING) STEP("it answers a write", s.isWritten = true);
  else if (from.taker != AWAY) STEP("it gives up, and any other may go on", s.taker = s.isRenamed ? RENAMED : AWAY, s.waited = 0);
  bool hasReaders = (from.entry == LISTED || from.entry == NOTICED) && bug != raise_passes_readers;
  if (from.taker == RENAMED && !hasReaders) STEP("it raises the entry", s.store(RAISED), s.taker = SERVING);
  if (from.taker == RENAMED && hasReaders) STEP("its raise only gives notice", s.store(NOTICED), s.taker = WAITING);
  if (from.taker == WAITING) {
    STEP("the reader says that its watch is over", s.taker = CHECKED, s.waited = 0;
         if (bug == answer_keeps_question) s.confirmedAge = NEVER; else s.breakOff());
    if (from.waited >= NOTICE - 2 * (bug == short_notice) && (from.isRenamed || bug == array_not_asked_again))
      STEP("the notice has stood", s.taker = CHECKED, s.waited = 0);
  }
  if (from.taker == CHECKED) STEP("it dismisses the readers", s.taker = RENAMED; if (s.entry == NOTICED) s.store(DISMISSED));
}

Steps successors(const State& from) {
  Steps out;
  readerSteps(from, out);
  takerSteps(from, out);
  STEP("time passes", s.confirmedAge += s.confirmedAge < NEVER, s.waited += s.taker == WAITING && s.waited < NOTICE;
       for (Question& it : s.questions) it.age += it.stage != IDLE && it.age < NEVER);
  if (from.isRenamed && from.arrayBacks < arrayBack) STEP("the array goes back", s.isRenamed = false, s.arrayBacks++);
  if (etcdCopy && from.original == ENTRIES) STEP("takers go on with a copy of etcd", s.original = s.entry);
  for (int former = 0; former < ENTRIES && from.etcdBacks < etcdBack; former++)
    if (from.formerEntries >> former & 1) STEP("etcd goes back", s.entry = Entry(former), s.etcdBacks++);
  return out;
}

int main(int argc, char** argv) {
  bool trace = false;
  for (std::string arg : std::vector<std::string>(argv + 1, argv + argc)) {
    auto name = std::ranges::find(bugNames, arg);
    if (name != bugNames.end()) bug = Bug(name - bugNames.begin());
    else if (arg == "trace=1") trace = true;
    else if (sscanf(arg.c_str(), "array_back=%d", &arrayBack) + sscanf(arg.c_str(), "etcd_back=%d", &etcdBack) +
                 sscanf(arg.c_str(), "etcd_copy=%d", &etcdCopy) + sscanf(arg.c_str(), "lone=%d", &lone) != 1)
      return fprintf(stderr, "bad argument: %s\n", arg.c_str()), 2;
  }
  search<State>(successors, [](const State&) { return false; }, trace);
}

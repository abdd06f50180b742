// The breadth-first search of the small models, which keep their states whole.
#include <algorithm>
#include <array>
#include <cstdio>
#include <deque>
#include <map>
#include <string>
#include <vector>

template <class State>
struct Next {
  const char* step;
  State state;
  const char* bad = nullptr;
};

// Prints the first violation or "safe", and the number of states.
template <class State>
void search(auto successors, auto isOver, bool trace) {
  std::map<State, std::pair<const State*, const char*>> seen = {{State{}, {}}};
  for (std::deque queue = {&seen.begin()->first}; !queue.empty(); queue.pop_front())
    for (Next<State>& next : successors(*queue.front())) {
      if (next.bad) {
        printf("%s %zu\n", next.bad, seen.size());
        std::deque path = {next.step};
        for (const State* at = queue.front(); seen[*at].first; at = seen[*at].first) path.push_front(seen[*at].second);
        if (trace) std::ranges::for_each(path, puts);
        return;
      }
      if (isOver(next.state)) continue;
      if (auto [it, isNew] = seen.insert({next.state, {queue.front(), next.step}}); isNew) queue.push_back(&it->first);
    }
  printf("safe %zu\n", seen.size());
}

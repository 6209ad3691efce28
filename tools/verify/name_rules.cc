// Linearizability of names. A family is the names, in different directories, that share their last part and
// so may be renamed onto each other. Its events must have one order that respects real time and in which each
// gets the answer that it got.
//
// The search walks through time with every state that the family could be in. When an event ends, the states
// in which it cannot have happened yet are dropped. A change with an unknown outcome never ends, so it may
// happen once, at any later time, or not at all.
#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "tools/verify/verdict.h"

namespace wick::verify {
namespace {

constexpr size_t kMostStates = 200'000;
constexpr size_t kChangesInProof = 2;

using Family = std::vector<const Event*>;

bool is_reading(const Event& event) { return event.kind == Kind::lookup || event.kind == Kind::list; }
bool is_about_names(const Event& event) { return event.kind <= Kind::list; }
bool may_change(const Event& event) { return !is_reading(event) && !event.refused(); }

// A mount has no conditions but `O_EXCL`, whose file may show empty before it has its value.
bool may_show_empty(const Event& event) {
  return event.kind == Kind::put && event.condition == 0 && may_change(event) &&
         event.client.contains(".mount");
}

// A refusal for one of these reasons tells what the names stood for.
bool is_informative(const Event& event) {
  return event.error == Code::not_found || event.error == Code::exists ||
         event.error == Code::version_conflict;
}

// Linux keeps its cached name until the mount's own change to it returns, though other machines may see the
// change sooner. So a reading on that mount may take place as early as the change began.
int64_t earliest_moment(const Event& event, const Family& family) {
  const size_t label = event.client.find(".mount");
  int64_t moment = event.began;
  if (!is_reading(event) || label == std::string::npos) return moment;
  const std::string mount = event.client.substr(0, label) + ".mount";
  for (const Event* change : family) {
    if (may_change(*change) && change->ended > event.began && change->client.starts_with(mount)) {
      moment = std::min(moment, change->began);
    }
  }
  return moment;
}

struct Cell {
  uint64_t value = 0;    // 0 if the name is absent.
  uint64_t version = 0;  // 0 until someone has been told it.
  uint64_t highest = 0;  // Of the versions that the name has had.
  uint64_t filler = 0;   // While the value is `kEmptyFile`, the event that may fill it.

  bool learn(uint64_t told) {
    if (told == 0 || told == version) return true;
    if (version != 0 || told <= highest) return false;
    version = highest = told;
    return true;
  }
  bool replace(uint64_t new_value, uint64_t told) {
    value = new_value;
    version = filler = 0;
    return learn(told);
  }
  // Clients use only versions that they have been told, so a version that nobody has been told meets no
  // condition.
  bool meets(std::optional<uint64_t> condition) const {
    return !condition || (*condition == 0 ? value == 0 : value != 0 && version == *condition);
  }
  auto operator<=>(const Cell&) const = default;
};

struct State {
  std::vector<Cell> cells;
  std::set<uint64_t> happened;  // Among the events that have not ended.

  auto operator<=>(const State&) const = default;
};

class Search {
 public:
  explicit Search(const Family& family) {
    for (const Event* event : family) {
      for (const std::string* name : {&event->subject, &event->other}) {
        if (!name->empty()) cell_of_.emplace(*name, cell_of_.size());
      }
      moments_.emplace(earliest_moment(*event, family), event);
      if (!event->unknown()) moments_.emplace(event->ended, event);
    }
    states_.insert({std::vector<Cell>(cell_of_.size() + 1)});
  }

  // The first event that no order explains, or null.
  const Event* run() {
    for (const auto& [time, event] : moments_) {
      if (open_.emplace(event->id, event).second) continue;
      if (!finish(*event)) return event;
      open_.erase(event->id);
    }
    return nullptr;
  }

  bool gave_up() const { return gave_up_; }

 private:
  Cell& cell(std::vector<Cell>& cells, const std::string& name) const {
    return name.empty() ? cells.back() : cells[cell_of_.at(name)];
  }

  // False if the event cannot happen now.
  bool apply(const Event& event, std::vector<Cell>& cells) const {
    Cell& subject = cell(cells, event.subject);
    if (is_reading(event)) return subject.value == event.seen && subject.learn(event.version);
    Cell& target = event.kind == Kind::rename ? cell(cells, event.other) : subject;
    const bool missing = event.kind != Kind::put && subject.value == 0;
    if (event.error == Code::not_found) return missing || (event.condition > 0 && target.value == 0);
    if (event.refused()) return !target.meets(event.condition);
    if (missing || !(target.meets(event.condition) || target.filler == event.id)) return false;
    const uint64_t value = event.kind == Kind::put ? event.value : subject.value;
    subject.replace(0, 0);
    return event.kind == Kind::remove || target.replace(value, event.version);
  }

  // However early a mount's reading takes place, it follows each change to its name that was acknowledged
  // before it began.
  bool must_wait(const Event& event, const State& state) const {
    return std::ranges::any_of(open_ | std::views::values, [&](const Event* change) {
      return may_change(*change) && !change->unknown() && change->ended < event.began &&
             (change->subject == event.subject || change->other == event.subject) &&
             !state.happened.contains(change->id);
    });
  }

  // An event that changes nothing is applied as early as it can be, which keeps the number of states small.
  State with_observations(State state) const {
    for (const auto& [id, event] : open_) {
      if (may_change(*event) || state.happened.contains(id) || must_wait(*event, state)) continue;
      std::vector<Cell> cells = state.cells;
      if (apply(*event, cells) && cells == state.cells) state.happened.insert(id);
    }
    return state;
  }

  void add_with_empty_file(const Event& create, State state, std::vector<State>& states) const {
    Cell& created = cell(state.cells, create.subject);
    if (created.value != 0) return;
    created.replace(kEmptyFile, 0);
    created.filler = create.id;
    states.push_back(std::move(state));
  }

  bool finish(const Event& ending) {
    std::set<State> met;
    std::vector<State> pending(states_.begin(), states_.end());
    states_.clear();
    while (!pending.empty()) {
      State state = with_observations(std::move(pending.back()));
      pending.pop_back();
      if (state.happened.erase(ending.id) > 0) {
        states_.insert(std::move(state));
        continue;
      }
      if (!met.insert(state).second) continue;
      gave_up_ = met.size() > kMostStates;
      if (gave_up_) return false;
      for (const auto& [id, event] : open_) {
        if (is_reading(*event) && must_wait(*event, state)) continue;
        if (may_show_empty(*event) && !state.happened.contains(id))
          add_with_empty_file(*event, state, pending);
        State next = state;
        if (next.happened.insert(id).second && apply(*event, next.cells)) pending.push_back(std::move(next));
      }
    }
    return !states_.empty();
  }

  std::map<std::string, size_t> cell_of_;
  std::multimap<int64_t, const Event*> moments_;
  std::map<uint64_t, const Event*> open_;
  std::set<State> states_;
  bool gave_up_ = false;
};

// The write that it saw, the changes around it, and the last answer that differed.
Family proof_against(const Event& wrong, const Family& family) {
  Family proof{&wrong};
  size_t earlier_changes = 0;
  bool contradicted = false;
  for (const Event* event : family | std::views::reverse) {
    const bool before = event->ended < wrong.began;
    if (event->began > wrong.ended) continue;
    if (event->kind == Kind::put && event->value == wrong.seen) proof.push_back(event);
    if (may_change(*event) && earlier_changes < kChangesInProof) {
      proof.push_back(event);
      earlier_changes += before && event->ok() ? 1 : 0;
    }
    if (before && is_reading(*event) && event->subject == wrong.subject && event->seen != wrong.seen &&
        earlier_changes == 0 && !std::exchange(contradicted, true)) {
      proof.push_back(event);
    }
  }
  return proof;
}

// Every put has a value of its own, so these two breaches of the first promise show without a search.
bool judge_executions(const Family& family, Verdict& verdict) {
  const bool renamed = std::ranges::count(family, Kind::rename, &Event::kind) > 0;
  std::map<uint64_t, const Event*> puts;
  std::map<uint64_t, const Event*> versioned;
  for (const Event* event : family) {
    if (event->kind == Kind::put) puts[event->value] = event;
  }
  for (const Event* event : family) {
    if (!event->ok() || event->kind == Kind::remove || event->kind == Kind::rename) continue;
    const uint64_t value = is_reading(*event) ? event->seen : event->value;
    const Event* put = puts[value];
    if (put != nullptr && put->refused()) {
      verdict.violate(kCalls, "a change took effect, but gave a definite error", {put, event});
      return false;
    }
    if (renamed || event->version == 0) continue;
    if (const Event* first = versioned.emplace(value, event).first->second;
        first->version != event->version) {
      verdict.violate(kCalls, "a change took effect twice", {put, first, event});
      return false;
    }
  }
  return true;
}

void judge_family(Family family, Verdict& verdict) {
  if (!judge_executions(family, verdict)) return;
  std::erase_if(family, [](const Event* event) {
    return !event->ok() && (is_reading(*event) || (event->refused() && !is_informative(*event)));
  });
  Search search(family);
  const Event* wrong = search.run();
  if (wrong == nullptr) return;
  verdict.violate(kNames,
                  search.gave_up()
                      ? "too many changes overlap for the record to be checked"
                      : "no order of the changes explains this answer to #" + std::to_string(wrong->id),
                  proof_against(*wrong, family));
}

}  // namespace

void judge_names(const Events& events, Verdict& verdict) {
  std::map<std::string, Family> families;
  for (const Event& event : events) {
    if (event.kind == Kind::move_directory) verdict.count(kNames);
    if (!is_about_names(event)) continue;
    verdict.count(kNames);
    if (!is_reading(event)) verdict.count(kCalls);
    const bool expected =
        !event.last && (is_excusable(event) || (!is_reading(event) && is_informative(event)));
    if (!event.ok() && !expected) verdict.violate(kNames, "a call on a name gave a wrong error", {&event});
    families[event.subject.substr(event.subject.rfind('/') + 1)].push_back(&event);
  }
  for (auto& [name, family] : families) judge_family(std::move(family), verdict);
}

}  // namespace wick::verify

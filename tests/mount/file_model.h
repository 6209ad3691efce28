// Predicts the exact bytes of one file, as each machine sees it, by the rules of docs/guide/mount.md.
//
// A mount may publish a growing file at any moment, so the model keeps every state that the rules allow, and
// each look discards those that disagree with it. tests/system/exact_model.py does the same for real mounts
// and for a local disk.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace wick::test {

class FileModel {
 public:
  struct Change {
    enum class Kind : uint8_t { write, append, resize };
    std::strong_ordering operator<=>(const Change&) const = default;

    Kind kind = Kind::write;
    size_t place = 0;
    std::string data = {};
  };
  static constexpr size_t kServers = SIZE_MAX;  // A machine that has no changes of its own.

  explicit FileModel(std::string text) { states_.insert({std::move(text)}); }

  // If it `may_be_behind`, the machine may know only an earlier version, so that any change can be a growth.
  void change(size_t machine, const Change& change, bool may_be_behind) {
    step([&](State state) {
      Own& own = state.machines[machine];
      own.has_only_grown &= change.kind == Change::Kind::append || may_be_behind ||
                            change.place >= state.seen_by(machine).size();
      own.changes.push_back(change);
      add(std::move(state));
    });
  }
  void empty(size_t machine, int process, bool has_appender) {
    step([&](State state) {
      state.machines[machine] = {{{Change::Kind::resize}}, has_appender ? 0 : process, false};
      add(state);
      state.machines[machine].emptier = 0;
      if (logs_.contains(machine)) add(std::move(state));
    });
  }
  void open_log(size_t machine) {
    logs_.insert(machine);
    step([&](State state) {
      state.machines[machine].emptier = 0;
      add(std::move(state));
    });
  }
  void end_log(size_t machine) { logs_.erase(machine); }

  void close(size_t machine, int process, bool keeps_copy, bool has_other_writers) {
    step([&](State state) {
      const int emptier = state.machines[machine].emptier;
      if (emptier != 0 && (keeps_copy || (emptier != process && has_other_writers))) add(state);
      if (emptier == 0 || !keeps_copy) add(state.published_by(machine));
    });
  }
  void publish(size_t machine) {
    step([&](const State& state) { add(state.published_by(machine)); });
  }
  void lock(size_t machine) {
    step([&](State state) {
      add(state.published_by(machine));
      if (state.machines[machine].emptier == 0) add(std::move(state));
    });
  }
  void drop(size_t machine, bool only_if_private) {
    step([&](State state) {
      if (!only_if_private || state.machines[machine].emptier != 0) state.machines.erase(machine);
      add(std::move(state));
    });
  }
  // For a call whose outcome nobody has heard.
  void maybe(const std::function<void()>& event) {
    std::set<State> before = states_;
    event();
    states_.merge(before);
  }

  // False if no state allows it, in which case all are kept.
  bool observe(size_t machine, const std::string& text) {
    let_time_pass();
    const auto differs = [&](const State& state) { return state.seen_by(machine) != text; };
    if (std::ranges::all_of(states_, differs)) return false;
    std::erase_if(states_, differs);
    return true;
  }
  std::set<std::string> views(size_t machine) const {
    std::set<std::string> all;
    for (const State& state : states_) all.insert(state.seen_by(machine));
    return all;
  }
  bool may_be_private(size_t machine) const {
    return std::ranges::any_of(states_, [&](State state) { return state.machines[machine].emptier != 0; });
  }
  bool is_all_published() const {
    return std::ranges::all_of(states_, [](const State& state) { return state.machines.empty(); });
  }

  // Any machine's timer may have published what it may, in any order.
  void let_time_pass() {
    for (size_t known = 0; known != states_.size();) {
      known = states_.size();
      for (const State& state : std::set(states_)) {
        for (const auto& [machine, own] : state.machines) {
          if (own.emptier == 0 && (own.has_only_grown || logs_.contains(machine)))
            add(state.published_by(machine));
        }
      }
    }
  }

 private:
  struct Own {
    std::strong_ordering operator<=>(const Own&) const = default;

    std::vector<Change> changes = {};
    int emptier = 0;  // The process that has made the file private, while it is.
    bool has_only_grown = true;
  };
  struct State {
    std::strong_ordering operator<=>(const State&) const = default;

    std::string seen_by(size_t machine) const {
      std::string text = published;
      if (!machines.contains(machine)) return text;
      for (const Change& change : machines.at(machine).changes) {
        const size_t place = change.kind == Change::Kind::append ? text.size() : change.place;
        text.resize(change.kind == Change::Kind::resize ? place : std::max(text.size(), place));
        text.replace(place, change.data.size(), change.data);
      }
      return text;
    }
    State published_by(size_t machine) const {
      State next = {seen_by(machine), machines};
      next.machines.erase(machine);
      return next;
    }

    std::string published;
    std::map<size_t, Own> machines = {};  // Only those with changes.
  };

  void add(State state) {
    std::erase_if(state.machines, [](const auto& each) { return each.second.changes.empty(); });
    states_.insert(std::move(state));
  }
  void step(const std::function<void(const State&)>& add_successors) {
    let_time_pass();
    for (const State& state : std::exchange(states_, {})) add_successors(state);
  }

  std::set<State> states_;
  std::set<size_t> logs_;  // The machines on which it has been opened for appending since it was last closed.
};

}  // namespace wick::test

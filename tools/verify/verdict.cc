// The rules for files, capabilities, services and jobs. Each matches events by their subject or value.
#include "tools/verify/verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "wick/capability.h"

namespace wick::verify {
namespace {

constexpr size_t kViolationsKept = 3;

// A full disk stops no read.
bool is_lost(const Event& read) {
  return !read.ok() && (read.last || !is_excusable(read) || read.error == Code::no_space);
}

auto of_kind(const Events& events, Kind kind) {
  return events | std::views::filter([kind](const Event& event) { return event.kind == kind; });
}

// Gives null for a key that it lacks.
template <typename Key>
using Index = std::map<Key, const Event*>;

Index<std::string> first_by_subject(const Events& events, Kind kind) {
  Index<std::string> index;
  for (const Event& event : of_kind(events, kind)) index.emplace(event.subject, &event);
  return index;
}

void judge_files(const Events& events, Verdict& verdict) {
  auto saves = first_by_subject(events, Kind::save);
  for (const Event& save : of_kind(events, Kind::save)) {
    verdict.count(kFiles);
    if (!save.ok() && !is_excusable(save)) verdict.violate(kFiles, "a save gave a wrong error", {&save});
  }
  for (const Event& read : of_kind(events, Kind::read)) {
    verdict.count(kFiles);
    const Event* save = saves[read.subject];
    if (read.ok() && (save == nullptr || read.seen != save->value)) {
      verdict.violate(kFiles, "a read gave other bytes than were saved", {save, &read});
    }
    if (is_lost(read)) verdict.violate(kFiles, "a saved file is lost", {save, &read});
  }
}

void judge_capabilities(const Events& events, Verdict& verdict) {
  auto revocations = first_by_subject(events, Kind::revoke);
  for (const Event& forgery : of_kind(events, Kind::forge)) {
    verdict.count(kCapabilities);
    if (forgery.ok()) verdict.violate(kCapabilities, "a forged capability was accepted", {&forgery});
  }
  for (const Event& use : of_kind(events, Kind::use)) {
    verdict.count(kCapabilities);
    const Event* revocation = revocations[use.subject];
    const bool allowed = (use.condition.value_or(0) & ~use.value) == 0;
    const bool revoked = revocation != nullptr && revocation->ok() && revocation->ended < use.began;
    const bool valid = revocation == nullptr || revocation->refused() || use.ended < revocation->began;
    if (use.ok() && !allowed)
      verdict.violate(kCapabilities, "a capability did more than its rights allow", {&use});
    if (use.ok() && revoked)
      verdict.violate(kCapabilities, "a revoked capability was accepted", {revocation, &use});
    if (!use.ok() && allowed && valid && !is_excusable(use)) {
      verdict.violate(kCapabilities, "a valid capability was rejected", {revocation, &use});
    }
  }
}

void judge_services(const Events& events, Verdict& verdict) {
  Index<uint64_t> executions;
  Index<std::string> newest;
  for (const Event& execution : of_kind(events, Kind::execution)) {
    if (const Event* earlier = std::exchange(executions[execution.value], &execution)) {
      verdict.violate(kCalls, "a call executed twice", {earlier, &execution});
    }
    const Event*& successor = newest[execution.subject];
    if (successor != nullptr && successor->version > execution.version) {
      verdict.violate(kMoves, "an instance served after its successor had", {successor, &execution});
    } else {
      successor = &execution;
    }
  }
  for (const Event& call : of_kind(events, Kind::call)) {
    verdict.count(kCalls);
    verdict.count(kMoves);
    const Event* execution = executions[call.id];
    if (call.ok() && (execution == nullptr || call.seen != call.id)) {
      verdict.violate(kCalls, "a call succeeded without its own execution", {&call, execution});
    }
    if (call.refused() && execution != nullptr) {
      verdict.violate(kCalls, "a call executed, but gave a definite error", {&call, execution});
    }
    if (!call.ok() && !is_excusable(call)) verdict.violate(kMoves, "a call gave a wrong error", {&call});
    if (execution != nullptr && (execution->subject != call.subject || execution->other != call.other)) {
      verdict.violate(kMoves, "a call reached the wrong object", {&call, execution});
    }
  }
  for (const Event& move : of_kind(events, Kind::move)) {
    verdict.count(kMoves);
    if (!move.ok() || Duration(move.ended - move.began) > kTimeToReach) {
      verdict.violate(kMoves, "a service was not reached within 5 s of its move", {&move});
    }
  }
}

void judge_attempts(const Events& events, Verdict& verdict) {
  std::map<std::string, std::vector<const Event*>> attempts;
  for (const Event& attempt : of_kind(events, Kind::attempt)) attempts[attempt.subject].push_back(&attempt);
  for (const Event& submit : of_kind(events, Kind::submit)) {
    verdict.count(kCalls);
    std::vector<const Event*> proof = attempts[submit.subject];
    std::ranges::sort(proof, {}, &Event::version);
    const bool repeated = std::ranges::adjacent_find(proof, {}, &Event::version) != proof.end();
    const bool too_many = proof.size() > (submit.refused() ? 0 : submit.value + 1);
    proof.push_back(&submit);
    if (repeated || too_many) verdict.violate(kCalls, "a job ran more often than it was allowed to", proof);
  }
}

void judge_outputs(const Events& events, Verdict& verdict) {
  auto results = first_by_subject(events, Kind::result);
  Index<std::string> first_outputs;
  for (const Event& output : of_kind(events, Kind::output)) {
    const Event* result = results[output.subject];
    verdict.count(kFiles);
    if (is_lost(output)) verdict.violate(kFiles, "a job's output is lost", {result, &output});
    if (!output.ok() || result == nullptr) continue;
    const Event* first = first_outputs.emplace(output.subject, &output).first->second;
    if (result->version != 0 && output.seen == 0) {
      verdict.violate(kFiles, "a job finished, but its output is not saved", {result, &output});
    } else if (output.seen != (result->version != 0 ? result->version : first->seen)) {
      verdict.violate(kNames, "an attempt published after it was replaced or ended",
                      {result, first, &output});
    }
  }
}

void judge_audits(const Events& events, Verdict& verdict) {
  for (const Event& audit : of_kind(events, Kind::audit)) {
    const auto promise = static_cast<Promise>(std::clamp<uint64_t>(audit.value, 1, kPromises) - 1);
    verdict.count(promise);
    if (!audit.ok()) verdict.violate(promise, "an audit failed", {&audit});
  }
}

}  // namespace

bool is_excusable(const Event& event) {
  return event.unknown() || event.error == Code::timeout || event.error == Code::unavailable ||
         event.error == Code::no_space;
}

bool Verdict::kept() const {
  return std::ranges::all_of(findings_, [](const Finding& finding) { return finding.violation_count == 0; });
}

void Verdict::violate(Promise promise, std::string what, std::vector<const Event*> proof) {
  Finding& finding = findings_.at(promise);
  if (++finding.violation_count > kViolationsKept) return;
  std::erase(proof, nullptr);
  std::ranges::sort(proof, {}, &Event::id);
  proof.erase(std::ranges::unique(proof).begin(), proof.end());
  Violation& violation = finding.violations.emplace_back(std::move(what));
  for (const Event* event : proof) violation.proof.push_back(*event);
}

std::string Verdict::text() const {
  std::vector<std::string> lines;
  for (size_t promise = 0; promise < kPromises; ++promise) {
    const Finding& finding = findings_[promise];
    lines.push_back(fmt::format(
        "{}. {:<44}{:>8} checked  {}", promise + 1, kPromiseTitles[promise], finding.checked,
        finding.violation_count == 0 ? "kept" : fmt::format("BROKEN ({})", finding.violation_count)));
    for (const Violation& violation : finding.violations) {
      lines.push_back("   " + violation.what + ":");
      for (const Event& event : violation.proof) lines.push_back("     " + describe(event));
    }
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

Verdict judge(const Events& events) {
  Verdict verdict;
  for (const auto rules : {judge_names, judge_files, judge_capabilities, judge_services, judge_attempts,
                           judge_outputs, judge_audits, judge_failures}) {
    rules(events, verdict);
  }
  return verdict;
}

}  // namespace wick::verify

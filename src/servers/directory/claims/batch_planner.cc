#include "servers/directory/claims/batch_planner.h"

#include <map>
#include <set>

#include "protocol/claim_limits.h"
#include "servers/directory/floors.h"
#include "servers/directory/reading.h"
#include "servers/directory/shows/guards.h"

namespace wick::directory {
namespace {

using proto::BatchRequest;

constexpr size_t kLooksAtOnce = 32;

class BatchPlanner {
 public:
  BatchPlanner(NameGroup& names, Placement& placement, const Call& call, const BatchRequest& request)
      : names_(names), placement_(placement), call_(call), request_(request) {}

  Result<Plan> plan() {
    size_t changes = request_.made_size() + request_.parts_size();
    for (const auto& part : request_.parts()) changes += part.changes().edits_size() + part.renames_size();
    if (changes > kMaxJobBatch) return fail(Code::too_large, "the batch has too many changes");

    for (const auto& made : request_.made()) WICK_TRY(create(made));
    for (int index = 0; index < request_.parts_size(); ++index) WICK_TRY(add_part(index));
    if (homes_ != made_.size()) return fail(Code::invalid, "each new directory needs one name");
    for (const auto& [object, made] : made_) WICK_TRY(check_is_attached(object));
    if (!made_.empty())
      WICK_TRY(names_.group().read(std::bind_front(&BatchPlanner::guard_new_directories, this)));
    // The times are set last, since every other step changes its directory's time.
    std::ranges::move(times_, std::back_inserter(plan_.steps));
    return std::move(plan_);
  }

 private:
  struct Made {
    size_t step = 0;
    uint64_t parent = 0;
    uint64_t generation = 0;
    size_t home_step = 0;
  };

  // A claim that this batch takes may inherit numbers from an earlier one.
  Result<uint64_t> spare_generation(uint64_t id) const {
    if (const stored::Claim* claim = names_.claims().find(id)) return claim->spare_generation();
    if (new_claims_.contains(id)) return new_claims_.at(id);
    return fail(Code::fenced, "a claim on a directory has been lost");
  }

  // The machine checks that the claim has this number to spare.
  Result<void> create(const BatchRequest::Made& made) {
    if (group_of(made.object()) != names_.id() || wick::kind_of(made.object()) != ObjectKind::directory ||
        is_frozen(made.object()) || !made_.emplace(made.object(), Made{plan_.steps.size()}).second) {
      return fail(Code::invalid, "that is no number for a new directory");
    }
    const uint64_t generation = WICK_TRY(spare_generation(made.spare_of()));
    made_.at(made.object()).generation = new_claims_[made.claim().id()] = generation;
    stored::Step& step = plan_.add(made.object());
    // Nothing below a job's directory is spread for its depth.
    step.mutable_create()->set_depth(Placement::kBelowContainers);
    step.set_spare_of(made.spare_of());
    *step.mutable_claim() =
        WICK_TRY(new_claim(call_, made.claim(), request_.origin().claimant(), stored::Claim::DIRECTORY));
    return {};
  }

  // Any other change might fail once the batch has been decided. Returns the directory's generation.
  Result<uint64_t> prepare_for_other_group(const Capability& directory, const BatchRequest::Part& part) {
    const auto& edits = part.changes().edits();
    if (edits.empty() || !std::ranges::all_of(edits, &proto::NameEdit::has_publish) ||
        !part.renames().empty() || !part.homes().empty() || part.has_modified()) {
      return fail(Code::invalid, "in another group, a batch can only name staged versions");
    }
    // Looking at a name recalls the claims on it.
    uint64_t generation = 0;
    WICK_TRY(parallel_for(names_.loop(), edits.size(), kLooksAtOnce, [&](size_t index) -> Result<void> {
      const std::string& name = edits[static_cast<int>(index)].name();
      WICK_TRY(check_name(name));
      generation =
          WICK_TRY(names_.inspect(directory, kWrite, name, request_.origin().claimant())).generation();
      return {};
    }));
    return generation;
  }

  Result<Call> call_for(const BatchRequest::Part& part) {
    Call call;
    call.from = call_.from;
    call.pass = call_.pass;
    call.version = call_.version;
    call.capability = WICK_TRY(Capability::from_wire(part.directory()));
    call.message.bulk = call_.message.bulk.slice(bulk_used_, part.bulk_size());
    bulk_used_ += call.message.bulk.size();
    if (made_.contains(call.object())) {
      call.generation = made_.at(call.object()).generation;
      WICK_TRY(names_.verify(call.capability, call.generation));
    } else if (group_of(call.object()) != names_.id()) {
      call.generation = WICK_TRY(prepare_for_other_group(call.capability, part));
    } else {
      call.generation = WICK_TRY(names_.read([&](View& view) -> Result<uint64_t> {
        return WICK_TRY(open_directory(view, names_, call.capability)).generation();
      }));
    }
    WICK_TRY(require_rights(call.capability, kRead | kWrite));
    return call;
  }

  Result<void> add_part(int index) {
    const BatchRequest::Part& part = request_.parts(index);
    const Call call = WICK_TRY(call_for(part));
    const auto planner = [&] { return Planner(names_, placement_, call, request_.origin().claimant()); };
    if (!part.changes().edits().empty())
      WICK_TRY(append(planner().after_changes_to(changed_).change(part.changes())));
    changed_.insert(call.object());
    for (const auto& rename : part.renames()) WICK_TRY(append(planner().rename(rename)));
    for (const auto& home : part.homes()) WICK_TRY(add_home(call, home));
    if (part.has_modified()) {
      stored::Step& step = times_.emplace_back();
      step.set_object(call.object());
      step.set_generation(call.generation);
      step.set_grant(std::to_underlying(call.capability.grant));
      step.set_set_time(part.modified());
      heed_guards(names_, call.capability, step);
    }
    return {};
  }

  Result<void> append(Result<Plan> planned) {
    Plan plan = WICK_TRY(std::move(planned));
    if (plan.move || plan.reply) return fail(Code::invalid, "that change cannot be part of a batch");
    for (const stored::Step& step : plan.steps) {
      if (step.has_remove() && !step.remove().floor_is_whole()) vacated_.emplace(step.object(), step.name());
    }
    std::ranges::move(plan.steps, std::back_inserter(plan_.steps));
    return {};
  }

  Result<void> add_home(const Call& call, const BatchRequest::Home& home) {
    WICK_TRY(check_name(home.name()));
    WICK_TRY(names_.group().require_room());
    WICK_TRY(names_.limits().require_room(call, call.object()));
    const auto made = made_.find(home.object());
    if (made == made_.end() || made->second.parent != 0 || home.mode() > 07777)
      return fail(Code::invalid, "each new directory needs one name");
    ++homes_;
    made->second.parent = call.object();
    plan_.steps[made->second.step].mutable_create()->set_parent(call.object());
    plan_.steps[made->second.step].set_grant(std::to_underlying(call.capability.grant));
    made->second.home_step = plan_.steps.size();
    stored::Step& step = plan_.add(call.object());
    step.set_generation(call.generation);
    step.set_name(home.name());
    heed_guards(names_, call.capability, step);
    step.set_if_version(0);
    step.set_shown_rights(call.capability.rights);
    step.set_grant(std::to_underlying(call.capability.grant));
    step.mutable_put()->set_mode(home.mode());
    step.mutable_put()->set_changed(home.changed());
    stored::Entry& entry = *step.mutable_put()->mutable_entry();
    entry.set_kind(static_cast<uint32_t>(EntryKind::directory));
    entry.set_object(home.object());
    entry.set_generation(made->second.generation);
    entry.set_home(true);
    return raise_floor_if_vacated(step);
  }

  // The batch itself may be what moves the name's last tree away.
  Result<void> raise_floor_if_vacated(stored::Step& step) {
    if (made_.contains(step.object())) return {};
    const stored::Directory parent =
        WICK_TRY(names_.group().query([&](View& view) -> Result<stored::Directory> {
          return find_directory(view, step.object()).value_or(stored::Directory());
        }));
    if (!may_be_vacated(parent, step.name()) && !vacated_.contains({step.object(), step.name()})) return {};
    return raise_floor(names_, parent, *step.mutable_put());
  }

  Result<void> guard_new_directories(View& view) {
    std::map<uint64_t, proto::Guard> guards;  // For the children of each directory that exists already.
    for (const auto& [object, made] : made_) {
      uint64_t above = made.parent;
      while (made_.contains(above)) above = made_.at(above).parent;
      if (!guards.contains(above))
        guards[above] = guard_for_child_of(find_directory(view, above).value_or(stored::Directory()));
      plan_.steps[made.step].mutable_create()->set_guard(guards[above]);
      plan_.steps[made.home_step].mutable_put()->mutable_entry()->set_guard(guards[above]);
    }
    return {};
  }

  Result<void> check_is_attached(uint64_t object) const {
    for (size_t climbed = 0; made_.contains(object); object = made_.at(object).parent) {
      if (++climbed > made_.size()) return fail(Code::invalid, "a directory cannot be inside itself");
    }
    return {};
  }

  NameGroup& names_;
  Placement& placement_;
  const Call& call_;
  const BatchRequest& request_;
  Plan plan_;
  std::map<uint64_t, Made> made_;
  std::map<uint64_t, uint64_t> new_claims_;  // The generation of the directory of each.
  std::set<uint64_t> changed_;
  std::set<std::pair<uint64_t, std::string>> vacated_;
  std::vector<stored::Step> times_;
  size_t homes_ = 0;
  size_t bulk_used_ = 0;
};

}  // namespace

Result<Plan> plan_batch(NameGroup& names, Placement& placement, const Call& call,
                        const BatchRequest& request) {
  return BatchPlanner(names, placement, call, request).plan();
}

}  // namespace wick::directory

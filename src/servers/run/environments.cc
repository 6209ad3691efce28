#include "servers/run/environments.h"

#include <algorithm>

#include "protocol/gates.h"
#include "servers/run/keys.h"

namespace wick::run {
namespace {

// A smaller environment is not worth a key, and a larger one would make a long step.
constexpr size_t kLeastBytes = 256;
constexpr size_t kMostBytes = 64 << 10;
constexpr int kMostVariables = 1024;
constexpr size_t kBasesOfAccount = 4;
constexpr size_t kMostBytesInMemory = 8 << 20;
// It bounds the erased keys that a search for a base's users passes over.
constexpr uint32_t kMostUsers = 1024;

}  // namespace

Environments::Base* Environments::nearest(uint64_t account, const proto::Descriptor& descriptor,
                                          size_t bytes) {
  if (!bases_.contains(account)) return nullptr;
  auto& bases = bases_[account];
  for (auto base = bases.rbegin(); base != bases.rend(); ++base) {
    size_t lacking = 0;
    for (const std::string& variable : descriptor.environment())
      lacking += (*base)->places.contains(variable) ? 0 : variable.size();
    if (lacking > bytes / 4) continue;
    std::rotate(bases.rbegin(), base, base + 1);
    return bases.back().get();
  }
  return nullptr;
}

Environments::Base& Environments::add(const stored::Job& job, const proto::Descriptor& descriptor,
                                      size_t bytes) {
  while (bytes_ + bytes > kMostBytesInMemory) drop(bases_.begin()->first, bases_.begin()->second.front()->id);
  auto& bases = bases_[job.account()];
  Base& base = *bases.emplace_back(std::make_unique<Base>(job.id(), bytes));
  bytes_ += bytes;
  if (bases.size() > kBasesOfAccount) drop(job.account(), bases.front()->id);
  *base.variables.mutable_environment() = descriptor.environment();
  for (uint32_t place = 0; const std::string& variable : base.variables.environment())
    base.places.emplace(variable, place++);
  journal_.put(key(Table::environment, base.id), base.variables);
  ++loop_.counter("run_environments_stored_total");
  return base;
}

void Environments::drop(uint64_t account, uint64_t id) {
  const auto bases = bases_.find(account);
  if (bases == bases_.end()) return;
  const auto base = std::ranges::find(bases->second, id, [](const auto& each) { return each->id; });
  if (base == bases->second.end()) return;
  bytes_ -= (*base)->bytes;
  bases->second.erase(base);
  if (bases->second.empty()) bases_.erase(bases);
}

void Environments::share(stored::Job& job, proto::Descriptor& descriptor) {
  if (descriptor.environment_size() > kMostVariables) return;
  size_t bytes = 0;
  for (const std::string& variable : descriptor.environment()) bytes += variable.size();
  if (bytes < kLeastBytes || bytes > kMostBytes || !is_open(Gate::shared_environments, journal_.version()))
    return;
  Base* near = nearest(job.account(), descriptor, bytes);
  Base& base = near != nullptr ? *near : add(job, descriptor, bytes);
  job.set_environment_base(base.id);
  journal_.put(key(Table::environment, base.id, job.id()));

  google::protobuf::RepeatedPtrField<std::string> whole;
  whole.Swap(descriptor.mutable_environment());
  stored::SharedVariables* run = nullptr;
  for (std::string& variable : whole) {
    const auto place = base.places.find(variable);
    if (place == base.places.end()) {
      descriptor.add_environment(std::move(variable));
      run = nullptr;
      continue;
    }
    if (run == nullptr || run->first() + run->count() != place->second) {
      run = job.add_shared_variables();
      run->set_after_own(descriptor.environment_size());
      run->set_first(place->second);
    }
    run->set_count(run->count() + 1);
  }
  if (++base.users == kMostUsers) drop(job.account(), base.id);
}

Result<void> Environments::restore(const stored::Job& job, proto::Descriptor& descriptor) {
  if (job.environment_base() == 0) return {};
  const auto base =
      WICK_TRY(journal_.get_committed<proto::Descriptor>(key(Table::environment, job.environment_base())));
  if (job.forgotten()) return {};
  const auto damaged = [] { return fail(Code::corrupt, "the job's stored environment is damaged"); };
  if (!base) return damaged();
  google::protobuf::RepeatedPtrField<std::string> own;
  own.Swap(descriptor.mutable_environment());
  int taken = 0;
  const auto take_own = [&](int count) {
    for (; taken < count; ++taken) descriptor.add_environment(std::move(own[taken]));
  };
  for (const stored::SharedVariables& run : job.shared_variables()) {
    if (std::cmp_greater(run.after_own(), own.size()) ||
        std::cmp_greater(uint64_t{run.first()} + run.count(), base->environment_size())) {
      return damaged();
    }
    take_own(static_cast<int>(run.after_own()));
    const auto first = base->environment().begin() + run.first();
    descriptor.mutable_environment()->Add(first, first + run.count());
  }
  take_own(own.size());
  return {};
}

Result<bool> Environments::has_users(uint64_t base) {
  bool found = false;
  WICK_TRY(journal_.scan(key(Table::environment, base, 0), prefix_end(key(Table::environment, base)), 1,
                         [&](std::string_view, std::string_view) { found = true; }));
  return found;
}

Result<void> Environments::release(const stored::Job& job) {
  const uint64_t base = job.environment_base();
  if (base == 0) return {};
  journal_.erase(key(Table::environment, base, job.id()));
  if (WICK_TRY(has_users(base))) return {};
  // It may have gained one during that search, but can gain none during the next.
  drop(job.account(), base);
  if (WICK_TRY(has_users(base))) return {};
  journal_.erase(key(Table::environment, base));
  ++loop_.counter("run_environments_erased_total");
  return {};
}

}  // namespace wick::run

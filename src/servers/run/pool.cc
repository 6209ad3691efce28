#include "servers/run/pool.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "protocol/process_objects.h"
#include "servers/run/keys.h"

namespace wick::run {
namespace {

constexpr int kMaxTags = 64;
constexpr int kMostLooksForExtraSlot = 32;

}  // namespace

proto::ProcessorStatus::State Processor::state() const {
  using Status = proto::ProcessorStatus;
  if (record.down()) return Status::DOWN;
  if (!answering || cut_off) return Status::SILENT;
  if (record.draining()) return Status::DRAINING;
  return aside_for > 0s ? Status::SET_ASIDE : Status::UP;
}

bool Processor::can_run(const stored::Job& job) const {
  return is_large_enough(Need::of(job)) && std::ranges::includes(record.tags(), job.tags());
}

bool Processor::can_run_when_empty(const stored::Job& job) const {
  return can_run(job) && (!job.service() || lasting_services < kMaxServices) &&
         is_large_enough(reserved_for_good + Need::of(job));
}

bool Processor::has_room(Need need) const {
  const bool has_place = need.kind == Need::Kind::service ? services + promised_services < kMaxServices
                         : need.kind == Need::Kind::extra ? extras < kExtraSlots
                                                          : slots_in_use() < boot().slots();
  return state() == proto::ProcessorStatus::UP && has_place && epochs.size() < kMaxSlots &&
         is_large_enough(need) && is_large_enough(reserved + need);
}

Capability Processor::capability(uint64_t object, Rights rights, uint64_t generation) const {
  Secret secret{};
  copy_exactly(boot().secret(), secret);
  return Mint(secret).make(port, object, generation, rights);
}

Result<void> Pool::load() {
  return journal_.scan_all(key(Table::processor), [&](std::string_view, std::string_view record) {
    Processor& processor = enter(parse_record<stored::Processor>(record));
    processor.port = Port::from_wire(processor.boot().port()).value();
  });
}

Processor& Pool::enter(stored::Processor record) {
  ids_[record.boot().name()] = record.id();
  Processor& processor = processors_[record.id()];
  processor.record = std::move(record);
  return processor;
}

Processor* Pool::find(const std::string& name) {
  const auto id = ids_.find(name);
  return id == ids_.end() ? nullptr : &at(id->second);
}

Result<Processor*> Pool::named(const std::string& name) {
  if (Processor* processor = find(name)) return processor;
  return fail(Code::not_found, fmt::format("no processor is called {}; `wick pool` lists them", name));
}

Result<void> Pool::tag(const proto::Tagging& tagging) {
  std::map<uint64_t, std::set<std::string>> tags;
  for (const std::string& name : tagging.processors()) {
    const Processor& processor = *WICK_TRY(named(name));
    if (tags.contains(processor.id())) continue;
    std::set<std::string>& its =
        tags[processor.id()] = {processor.record.tags().begin(), processor.record.tags().end()};
    its.erase(tagging.tag());
    if (tagging.present()) its.insert(tagging.tag());
    if (its.size() > kMaxTags)
      return fail(Code::no_space, fmt::format("{} has {} tags already", name, kMaxTags));
  }
  for (const auto& [id, its] : tags) {
    at(id).record.mutable_tags()->Assign(its.begin(), its.end());
    save(at(id));
  }
  return {};
}

// The places are taken in turn. An administrator's tags and drains are given up only with an expulsion.
Processor* Pool::find_gone() {
  for (size_t tried = 0; tried < processors_.size(); ++tried) {
    last_replaced_ = last_replaced_ % processors_.size() + 1;
    Processor& processor = at(last_replaced_);
    const stored::Processor& record = processor.record;
    const bool has_settings = record.draining() || !record.tags().empty();
    if (record.down() && processor.epochs.empty() && (record.expelled() || !has_settings)) return &processor;
  }
  return nullptr;
}

Result<Processor*> Pool::add(const std::string& name) {
  if (processors_.size() < kMaxProcessors) {
    stored::Processor record;
    record.set_id(processors_.size() + 1);
    record.mutable_boot()->set_name(name);
    return &enter(std::move(record));
  }
  Processor* gone = find_gone();
  if (gone == nullptr) {
    return fail(
        Code::no_space,
        fmt::format("the pool takes {} processors, counting those that are down but tagged or drained",
                    kMaxProcessors));
  }
  // Fences go by the id, so the record keeps what it says of those, as it would for a new boot.
  stored::Processor record = gone->record;
  ids_.erase(record.boot().name());
  record.clear_boot();
  record.clear_earlier_ports();
  record.clear_tags();
  record.clear_draining();
  record.mutable_boot()->set_name(name);
  gone->succeeded = gone->failed = 0;
  return &enter(std::move(record));
}

void Pool::change_machine(uint32_t ip, const std::function<void(Machine&)>& change) {
  Machine& machine = machines_[ip];
  if (!machine.open.empty()) open_.erase(machine.rank(ip));
  change(machine);
  if (!machine.open.empty()) open_.emplace(machine.rank(ip), &machine);
  if (machine.slots == 0) machines_.erase(ip);
}

void Pool::list_by_tag(Processor& processor) {
  const bool up = processor.state() == proto::ProcessorStatus::UP;
  const Rank rank{processor.extras, processor.last_extra, processor.id()};
  if (const auto old = listings_.find(processor.id()); old != listings_.end()) {
    const Listing& listed = old->second;
    if (up && listed.rank == rank &&
        std::ranges::equal(listed.tags | std::views::drop(1), processor.record.tags()))
      return;
    for (const std::string& tag : listed.tags) {
      up_by_tag_.at(tag).erase(listed.rank);
      if (up_by_tag_.at(tag).empty()) up_by_tag_.erase(tag);
    }
    listings_.erase(old);
  }
  if (!up) return;
  Listing& listing = listings_[processor.id()] = {rank, {""}};
  std::ranges::copy(processor.record.tags(), std::back_inserter(listing.tags));
  for (const std::string& tag : listing.tags) up_by_tag_[tag].emplace(rank, &processor);
}

Processor* Pool::with_extra_slot(const stored::Job& job, const Filter& passes) const {
  if (listings_.empty()) return nullptr;
  const auto* fewest = &up_by_tag_.at("");
  for (const std::string& tag : job.tags()) {
    const auto tagged = up_by_tag_.find(tag);
    if (tagged == up_by_tag_.end()) return nullptr;
    if (tagged->second.size() < fewest->size()) fewest = &tagged->second;
  }
  for (const auto& [rank, each] : *fewest | std::views::take(kMostLooksForExtraSlot)) {
    if (each->has_room({.kind = Need::Kind::extra}) && each->can_run(job) && passes(*each)) return each;
  }
  return nullptr;
}

void Pool::update(Processor& processor) {
  list_by_tag(processor);
  if (const auto old = parts_.extract(processor.id())) {
    change_machine(old.mapped().ip, [&, &part = old.mapped()](Machine& machine) {
      machine.tasks -= part.tasks;
      machine.slots -= part.slots;
      machine.open.erase(part.rank);
    });
  }
  if (processor.record.down() || processor.boot().slots() == 0) return;
  Part& part = parts_[processor.id()];
  part.ip = Address::unpack(processor.record.address()).ip;
  part.tasks = processor.slots_in_use();
  part.slots = processor.boot().slots();
  part.rank = {(part.tasks << 16) / part.slots, processor.last_used, processor.id()};
  change_machine(part.ip, [&](Machine& machine) {
    machine.tasks += part.tasks;
    machine.slots += part.slots;
    machine.last_used = std::max(machine.last_used, processor.last_used);
    if (processor.has_room({})) machine.open.emplace(part.rank, &processor);
  });
}

Processor* Pool::idlest(const Filter& passes) const {
  for (const Machine* machine : open_ | std::views::values) {
    for (Processor* processor : machine->open | std::views::values) {
      if (passes(*processor)) return processor;
    }
  }
  return nullptr;
}

bool Pool::is_busier(const Processor& one, const Processor& other) const {
  return one.slots_in_use() > other.slots_in_use() || machine_of(one).tasks > machine_of(other).tasks;
}

bool Pool::is_much_busier(const Processor& one, const Processor& other) const {
  return one.slots_in_use() > other.slots_in_use() ||
         machine_of(one).tasks > machine_of(other).tasks + machine_of(one).slots / 3;
}

void Pool::save(Processor& processor) {
  journal_.put(key(Table::processor, processor.id()), processor.record);
  update(processor);
}

uint32_t Pool::occupy(Processor& processor, uint64_t job, uint64_t epoch, Need need,
                      std::optional<uint32_t> slot) {
  uint32_t chosen = slot.value_or(0);
  while (!processor.epochs.try_emplace(chosen, epoch).second) ++chosen;
  ++processor.tasks_by_job[job];
  if (need.kind == Need::Kind::service) ++processor.services;
  if (need.kind == Need::Kind::extra) {
    ++processor.extras;
    processor.last_extra = ++uses_;
  }
  processor.reserved = processor.reserved + need;
  note_use(processor);
  return chosen;
}

void Pool::note_use(Processor& processor) {
  processor.last_used = ++uses_;
  update(processor);
}

void Pool::release(Processor& processor, uint64_t job, uint32_t slot, Need need) {
  processor.epochs.erase(slot);
  if (--processor.tasks_by_job.at(job) == 0) processor.tasks_by_job.erase(job);
  if (need.kind == Need::Kind::service) --processor.services;
  if (need.kind == Need::Kind::extra) --processor.extras;
  processor.reserved = processor.reserved - need;
  update(processor);
}

void Pool::promise(uint64_t job, Promise promise) {
  end_promise(job);
  Processor& processor = at(promise.processor);
  ++processor.promised_services;
  processor.reserved = processor.reserved + promise.need;
  promises_.emplace(job, std::move(promise));
}

void Pool::end_promise(uint64_t job) {
  const auto promise = promises_.extract(job);
  if (!promise) return;
  Processor& processor = at(promise.mapped().processor);
  --processor.promised_services;
  processor.reserved = processor.reserved - promise.mapped().need;
}

bool Pool::any_up(const Filter& passes) const {
  return std::ranges::any_of(processors_, [&](const auto& each) {
    return each.second.state() == proto::ProcessorStatus::UP && passes(each.second);
  });
}

}  // namespace wick::run

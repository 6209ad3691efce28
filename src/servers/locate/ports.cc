// Where each registered port is, which instance holds it, and its objects' generations.
#include <fmt/format.h>

#include <algorithm>

#include "platform/encoding.h"
#include "servers/locate/table.h"

namespace wick::locate {
namespace {

// The number is bounded because an instance loads all of its service's generations before it serves.
constexpr uint32_t kMaxGenerations = 1'000'000;
constexpr int kMaxReplacedJobs = 256;

std::string port_key(std::string_view port) { return "p" + std::string(port); }

std::string boot_key(uint64_t account, const std::string& node) { return "b" + big_endian(account) + node; }

std::string generation_key(std::string_view port, uint64_t object) {
  return "g" + std::string(port) + big_endian(object);
}

std::unexpected<Error> replaced() {
  return fail(Code::version_conflict, "a newer instance of the service has taken its port");
}

Result<PortRecord> held_at(View& view, std::string_view port, uint64_t epoch) {
  const auto record = get_record<PortRecord>(view, port_key(port));
  if (!record || record->epoch() != epoch || record->address() == 0) return replaced();
  return *record;
}

// The pool starts a job's program again and again, and none of those starts is a newer instance.
Result<void> pass_to_job(PortRecord& record, uint64_t job) {
  auto& earlier = *record.mutable_replaced_jobs();
  if (std::ranges::count(earlier, job) > 0) return replaced();
  if (record.job() != 0 && record.job() != job) earlier.Add(record.job());
  if (earlier.size() > kMaxReplacedJobs) earlier.erase(earlier.begin());
  record.set_job(job);
  return {};
}

proto::TenureState state_of(const PortRecord& record) {
  proto::TenureState state;
  state.set_epoch(record.epoch());
  state.set_predecessors_gone(record.gone_through() + 1 >= record.epoch());
  return state;
}

}  // namespace

Result<proto::PortAddress> address_of(View& view, std::string_view port) {
  const auto record = get_record<PortRecord>(view, port_key(port));
  if (!record || record->address() == 0) return fail(Code::not_found, "nobody serves that port");
  proto::PortAddress found;
  found.set_address(record->address());
  return found;
}

Result<proto::TenureState> tenure_of(View& view, std::string_view port, uint64_t epoch) {
  return state_of(WICK_TRY(held_at(view, port, epoch)));
}

Result<void> require_awaited(View& view, std::string_view port, uint64_t epoch) {
  const auto record = get_record<PortRecord>(view, port_key(port));
  if (!record || record->epoch() <= epoch || record->gone_through() < epoch) return {};
  return fail(Code::fenced, "a newer instance of the service has gone on without this one");
}

proto::GenerationPage generations_of(View& view, std::string_view port, uint64_t first_object,
                                     uint32_t limit) {
  proto::GenerationPage page;
  view.scan(generation_key(port, first_object), generation_key(port, UINT64_MAX) + '\0',
            [&](std::string_view key, std::string_view value) {
              page.add_objects(get_big_endian<uint64_t>(&key[key.size() - 8]));
              page.add_generations(get_big_endian<uint64_t>(value.data()));
              return static_cast<uint32_t>(page.objects_size()) < limit;
            });
  return page;
}

bool was_enlisted(View& view, uint64_t account, const Command::Enlist& command) {
  return view.get(port_key(command.port())) || view.get(boot_key(account, command.node_name()));
}

Result<proto::TenureState> enlist(Transaction& transaction, uint64_t account, const Command::Enlist& command,
                                  uint64_t skipped) {
  PortRecord record = get_record<PortRecord>(transaction, port_key(command.port())).value_or(PortRecord());
  WICK_TRY(pass_to_job(record, command.job()));
  if (!command.node_name().empty()) {
    const std::string key = boot_key(account, command.node_name());
    const std::optional<std::string> last_boot = transaction.get(key);
    if (last_boot && *last_boot != command.port()) transaction.erase(port_key(*last_boot));
    transaction.put(key, command.port());
  }
  record.set_address(command.address());
  // An instance whose registration was lost may still hold the next epoch.
  record.set_epoch(std::max(record.epoch(), skipped) + 1);
  transaction.put(port_key(command.port()), record.SerializeAsString());
  return state_of(record);
}

// The epoch stays, so the instance keeps its lease, and one that has been replaced cannot take the port back.
Result<proto::TenureState> move_port(Transaction& transaction, const Command::Move& command) {
  PortRecord record = WICK_TRY(held_at(transaction, command.port(), command.epoch()));
  record.set_address(command.address());
  transaction.put(port_key(command.port()), record.SerializeAsString());
  return state_of(record);
}

void release(Transaction& transaction, const Command::Release& command) {
  auto record = get_record<PortRecord>(transaction, port_key(command.port()));
  if (!record || command.epoch() > record->epoch()) return;
  record->set_gone_through(std::max(record->gone_through(), command.epoch()));
  if (command.epoch() == record->epoch()) record->clear_address();
  transaction.put(port_key(command.port()), record->SerializeAsString());
}

Result<void> set_generation(Transaction& transaction, const Command::SetGeneration& command) {
  const proto::GenerationChange& change = command.change();
  PortRecord record = WICK_TRY(held_at(transaction, command.port(), change.tenure().epoch()));
  const std::string key = generation_key(command.port(), change.object());
  const std::optional<std::string> stored = transaction.get(key);
  if ((stored ? get_big_endian<uint64_t>(stored->data()) : 0) != change.from() ||
      change.to() <= change.from()) {
    return fail(Code::bad_capability, "the capability has been revoked");
  }
  if (!stored) {
    if (record.generations() >= kMaxGenerations) {
      return fail(Code::no_space,
                  fmt::format("a service can have at most {} revoked or destroyed objects", kMaxGenerations));
    }
    record.set_generations(record.generations() + 1);
    transaction.put(port_key(command.port()), record.SerializeAsString());
  }
  transaction.put(key, big_endian(change.to()));
  return {};
}

}  // namespace wick::locate

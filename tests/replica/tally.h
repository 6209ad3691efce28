// The server of tally.proto, written the way the system's own servers use a group.
#pragma once

#include "platform/encoding.h"
#include "replica/group.h"
#include "replica/tally.schema.h"
#include "replica/tally.wick.h"

namespace wick::test {

class TallyServer final : public TallyService, public StateMachine {
 public:
  TallyServer(Loop& loop, Group& group, const ClusterKeys& keys)
      : TallyService(keys.mint()), loop_(loop), group_(group), keys_(keys) {
    group.add_machine(MachineId::directory, *this, schema_of<Addition>);
    group.add_service(*this);
  }

  bool miscounts = false;  // A bug in this server alone.

  static uint64_t value_of(View& view, const std::string& counter) {
    const auto bytes = view.get("c" + counter);
    return bytes ? get_big_endian<uint64_t>(bytes->data()) : 0;
  }

 private:
  static Result<void> check(uint64_t value, const Addition& addition) {
    if (addition.has_if_at() && addition.if_at() != value)
      return fail(Code::version_conflict, "it has moved");
    return {};
  }

  Result<void> verify(Call& call) override { return keys_.require_server(call.capability); }

  Result<Count> add(Call& call, const Addition& addition) override {
    if (addition.dawdle_ms() > 0 && !call.id->resent) loop_.sleep_for(1ms * addition.dawdle_ms());
    // A refusal that never reaches the log is the hard case for a call that is resent.
    if (addition.has_if_at()) {
      WICK_TRY(group_.read([&](View& view) { return check(value_of(view, addition.counter()), addition); }));
    }
    return group_.change<Count>(MachineId::directory, addition, {.answers = &call});
  }

  Result<std::string> apply(Transaction& transaction, std::string_view command) override {
    const auto addition = parse_record<Addition>(command);
    const uint64_t before = value_of(transaction, addition.counter());
    const uint64_t after = before + 1 + addition.extra() + (miscounts ? 1 : 0);
    // Written before the check, so that a refusal has something to undo.
    transaction.put("c" + addition.counter(), big_endian(after));
    transaction.put("h" + addition.counter() + "/" + big_endian(after),
                    big_endian(addition.id()) + addition.padding());
    WICK_TRY(check(before, addition));
    Count count;
    count.set_value(after);
    return count.SerializeAsString();
  }

  Result<Count> get(Call& /*call*/, const Counter& counter) override {
    return group_.query([&](View& view) -> Result<Count> {
      Count count;
      count.set_value(value_of(view, counter.name()));
      return count;
    });
  }

  Result<Count> list(Call& /*call*/, const Counter& counter) override {
    return group_.query([&](View& view) -> Result<Count> {
      Count count;
      count.set_value(value_of(view, counter.name()));
      const std::string prefix = "h" + counter.name() + "/";
      view.scan(prefix, prefix_end(prefix), [&](std::string_view /*key*/, std::string_view value) {
        count.add_ids(get_big_endian<uint64_t>(value.data()));
        return true;
      });
      return count;
    });
  }

  Loop& loop_;
  Group& group_;
  const ClusterKeys& keys_;
};

}  // namespace wick::test

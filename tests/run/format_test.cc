// The stored format: what a later release logged stops the server.
#include <gmock/gmock.h>

#include "servers/run/journal.h"

namespace wick::run {
namespace {

class Store final : public Transaction {
 public:
  std::optional<std::string> get(std::string_view key) override {
    const auto found = values_.find(key);
    return found == values_.end() ? std::nullopt : std::optional(found->second);
  }
  void put(std::string_view key, std::string value) override { values_[std::string(key)] = std::move(value); }
  void erase(std::string_view key) override { values_.erase(std::string(key)); }

 private:
  void scan(std::string_view /*begin*/, std::string_view /*end*/,
            const StoreReader::Visitor& /*visit*/) override {}
  uint64_t index() const override { return 1; }
  Duration time() const override { return {}; }
  void observe(const Topic& /*topic*/) override {}
  void invalidate(Topic /*topic*/) override {}
  int64_t wall_time() const override { return 0; }
  ProtocolVersion version() const override { return built_versions().newest; }

  std::map<std::string, std::string, std::less<>> values_;
};

TEST(FormatDeathTest, ALaterCommandOrStateStopsTheServer) {
  Store store;
  JournalMachine machine;
  stored::Command command;
  command.set_format(1000);
  EXPECT_DEATH(std::ignore = machine.apply(store, command.SerializeAsString()), "upgrade this server");
  stored::Head head;
  head.set_format(1000);
  store.put("h", head.SerializeAsString());
  EXPECT_DEATH(machine.reload(store), "upgrade this server");
}

}  // namespace
}  // namespace wick::run

// A licence counter as a Wick service, and its client.
//
//   licences serve KEY_FILE SEATS          prints the service's capability, then serves
//   licences take|give-back CAPABILITY HOLDER
//   licences count CAPABILITY
#include <wick/connection.h>
#include <wick/files.h>
#include <wick/names.h>
#include <wick/service_key.h>
#include <wick/user_service.h>

#include <algorithm>
#include <iostream>

#include "licences.wick.h"

namespace {

using licences::Seat;
using licences::Usage;
using wick::Call;
using wick::Code;
using wick::Result;

// Who holds the seats is kept in the name space, so the service can move. Each change names the version that
// it read, so not even an old instance's last call can undo a newer one's.
class Counter final : public licences::LicencesService {
 public:
  Counter(const wick::Mint& mint, const wick::Client& client, uint32_t seats)
      : LicencesService(mint),
        names_(client),
        files_(client),
        turn_(client.session.loop(), 1),
        seats_(seats) {}

 private:
  struct Ledger {
    wick::Target target;
    uint64_t version = 0;
    Usage usage = {};
  };

  Result<Usage> take(Call& call, const Seat& seat) override {
    const wick::Semaphore::Held alone = turn_.acquire();
    Ledger ledger = WICK_TRY(load(call));
    if (std::cmp_greater_equal(ledger.usage.holders_size(), seats_))
      return wick::fail(Code::no_space, "every seat is taken");
    ledger.usage.add_holders(seat.holder());
    return save(ledger);
  }

  Result<Usage> give_back(Call& call, const Seat& seat) override {
    const wick::Semaphore::Held alone = turn_.acquire();
    Ledger ledger = WICK_TRY(load(call));
    auto& holders = *ledger.usage.mutable_holders();
    const auto held = std::ranges::find(holders, seat.holder());
    if (held == holders.end()) return wick::fail(Code::not_found, "that holder has no seat");
    holders.erase(held);
    return save(ledger);
  }

  Result<Usage> count(Call& call, const licences::Query& /*query*/) override {
    return WICK_TRY(load(call)).usage;
  }

  Result<Ledger> load(const Call& call) {
    const std::string name = "/seats-" + call.capability.port.text() + "-" + std::to_string(call.object());
    Ledger ledger{WICK_TRY(names_.target(name))};
    if (const Result<wick::Entry> entry = names_.lookup(ledger.target);
        entry || entry.error().code != Code::not_found) {
      const wick::File file = WICK_TRY(files_.open(WICK_TRY(entry).capability));
      if (!ledger.usage.ParseFromString(std::string(WICK_TRY(files_.read(file, 0, entry->size)).view())))
        return wick::fail(Code::corrupt, name + " is not a list of seats");
      ledger.version = entry->version;
    }
    ledger.usage.set_seats(seats_);
    return ledger;
  }

  Result<Usage> save(const Ledger& ledger) {
    const auto draft = files_.draft();
    WICK_TRY(draft->write(0, ledger.usage.SerializeAsString()));
    WICK_TRY(names_.save(ledger.target, WICK_TRY(draft->upload()), {.if_version = ledger.version}));
    return ledger.usage;
  }

  wick::Names names_;
  wick::Files files_;
  wick::Semaphore turn_;
  uint32_t seats_;
};

Result<void> serve(wick::Client& client, const std::string& key_file, uint32_t seats) {
  const auto service = WICK_TRY(wick::UserService::open(client, WICK_TRY(wick::read_service_key(key_file))));
  std::cout << WICK_TRY(service->capability(1)).text() << '\n' << std::flush;
  Counter counter(service->mint(), client, seats);
  return service->serve(counter);
}

Result<void> ask(wick::Client& client, const std::vector<std::string>& words) {
  const licences::LicencesStub stub(client.session.kernel());
  const auto product = WICK_TRY(wick::Capability::parse(words[1]));
  const wick::Via via{client.deadline()};
  Seat seat;
  seat.set_holder(words.back());
  const Usage usage = WICK_TRY(words[0] == "take"        ? stub.take(product, seat, via)
                               : words[0] == "give-back" ? stub.give_back(product, seat, via)
                                                         : stub.count(product, {}, via));
  std::cout << usage.holders_size() << " of " << usage.seats() << " seats taken\n";
  return {};
}

Result<void> run(const std::vector<std::string>& words) {
  const bool counting = words.size() == 2 && words[0] == "count";
  if (!counting &&
      !(words.size() == 3 && (words[0] == "serve" || words[0] == "take" || words[0] == "give-back"))) {
    return wick::fail(Code::invalid,
                      "use: serve KEY_FILE SEATS | take CAP HOLDER | give-back CAP HOLDER | count CAP");
  }
  return WICK_TRY(wick::Connection::open())->run([&](wick::Client& client) {
    return words[0] == "serve" ? serve(client, words[1], std::strtoul(words[2].c_str(), nullptr, 10))
                               : ask(client, words);
  });
}

}  // namespace

int main(int argc, char** argv) {
  const Result<void> outcome = run({argv + 1, argv + argc});
  if (outcome) return 0;
  std::cerr << wick::code_name(outcome.error().code) << ": " << outcome.error().message << '\n';
  return 1;
}

// Hundreds of readers want more than one server's link gives. Each case prints its figures.
#include <fmt/format.h>

#include <numeric>

#include "kernel/rig.h"
#include "support/seeds.h"

namespace wick::testing {
namespace {

constexpr uint32_t kTile = 32 << 10;
constexpr Duration kWarmUp = 2s;
constexpr Duration kMeasured = 1500ms;

const Bytes& tile() {
  static const Bytes bytes = pattern(kTile, 1);
  return bytes;
}

struct Source final : kernel::RangeSource {
  std::optional<kernel::RangeBytes> read_at_once(Loop& /*loop*/, const kernel::RangeQuery& query) override {
    return kernel::RangeBytes{Bytes(), tile().slice(query.span.begin, query.span.size())};
  }
  Operation operation() const override { return 2; }
};

struct Crowd {
  size_t readers = 300;
  size_t threads = 8;
  size_t by_calls = 0;  // So many of the readers get their tiles as replies.
  sim::Uplink uplink = {100'000'000, 500};
  double loss = 0;
  Duration delay = 1ms;
  Duration jitter = 10us;
  size_t mtu = 9000;
  size_t shards = 3;
  bool are_awaited = true;
  bool stalls = false;  // Each reader's machine loses a fifth of its time, up to 20 ms at once.
};

// One reader's bytes while the time is measured.
struct Share {
  double finished = 0;
  // Each tile counts by the part of its time that was measured. A reader gets only twice as many tiles as it
  // has under way, so whole ones say little of its share.
  double spread = 0;
};

struct Figures {
  double useful = 0;  // As a share of what the link can deliver at that loss.
  double least = 0;   // The least reader's bytes, against an even share.
  double least_finished = 0;
  Duration small_p99{};
  Duration listing_p50{};  // A reply of 12 KiB.
  double drops = 0;        // This and the next are for each tile.
  double inquiries = 0;
  double repeats = 0;  // Requests that arrived again, for each request.
  int64_t shrinks = 0;
  int64_t given_up = 0;
};

class FullLink : public ::testing::TestWithParam<uint64_t> {
 protected:
  const sim::Machine& add_server(const Crowd& crowd) {
    const auto handler = [](Loop&, Listener&, const Request& request) -> Result<Message> {
      return Message{"", tile().slice(0, std::stoul(request.message.body))};
    };
    const sim::Machine& server = rig_.add_server({.handler = handler,
                                                  .favoured = favoured_,
                                                  .shards = crowd.shards,
                                                  .ranges = std::make_shared<Source>()});
    rig_.world->network() = {.loss = crowd.loss,
                             .delay = crowd.delay,
                             .jitter = crowd.jitter,
                             .mtu = crowd.mtu,
                             .uplinks = {{server.ip(), crowd.uplink}}};
    return server;
  }

  static Result<Bytes> read(Client& client, kernel::RangeRequest request = {}) {
    request.port = key_number(1).port;
    request.bulk_size = kTile;
    return WICK_TRY(kernel::Ranges::of(*client.kernel)->read_range(request)).bulk;
  }

  // Like a real reader, it falls back on a call.
  void read_to_the_end(Client& client, bool by_calls, Share& share, bool is_awaited = true) {
    while (rig_.now() < end_) {
      const Instant began = rig_.now();
      Result<Bytes> got = by_calls ? fail(Code::denied) : read(client, {.is_awaited = is_awaited});
      if (!got) {
        given_up_ += !by_calls && rig_.now() >= from_ ? 1 : 0;
        got = client.call(std::to_string(kTile), Resend::harmless).value().bulk;
      }
      EXPECT_TRUE(got->view() == tile().view());
      share.finished += rig_.now() >= from_ && rig_.now() < end_ ? kTile : 0;
      const Duration within = std::min(rig_.now(), end_) - std::max(began, from_);
      share.spread +=
          kTile * (std::chrono::duration<double>(std::max<Duration>(within, 0s)) / (rig_.now() - began));
    }
  }

  void add_readers(const Crowd& crowd, const sim::Machine& server) {
    shares_.resize(crowd.readers);
    for (size_t index = 0; index < crowd.readers; ++index) {
      sim::Machine& machine = rig_.add_client({address_of(server)}, [=, this](Client& client) {
        ASSERT_TRUE(client.call("0", Resend::harmless));
        Threads threads(client.kernel->loop());
        for (size_t count = 0; count < crowd.threads; ++count)
          threads.spawn(
              [&] { read_to_the_end(client, index < crowd.by_calls, shares_[index], crowd.are_awaited); });
        threads.join();
      });
      readers_.push_back(&machine);
    }
  }

  void time_calls(const sim::Machine& server, size_t size, std::vector<Duration>& waits) {
    rig_.add_client({address_of(server)}, [this, size, &waits](Client& client) {
      for (Loop& loop = client.kernel->loop(); rig_.now() < end_; loop.sleep_for(size == 0 ? 1ms : 50ms)) {
        const Instant began = rig_.now();
        EXPECT_TRUE(client.call(std::to_string(size), Resend::harmless));
        if (began >= from_) waits.push_back(rig_.now() - began);
      }
      std::ranges::sort(waits);
    });
  }

  void stall_to_the_end(sim::Machine& machine) {
    for (Loop& loop = rig_.world->loop(); rig_.now() < end_; machine.resume()) {
      rig_.sleep(Duration(loop.random_below(Duration(80ms).count())));
      machine.pause();
      rig_.sleep(Duration(loop.random_below(Duration(20ms).count())));
    }
  }

  Figures measure(const Crowd& crowd, const std::function<void(const sim::Machine&)>& add_others = nullptr) {
    const sim::Machine& server = add_server(crowd);
    add_readers(crowd, server);
    if (add_others) add_others(server);
    std::vector<Duration> small;
    std::vector<Duration> listings;
    time_calls(server, 0, small);
    time_calls(server, 12 << 10, listings);
    std::map<std::string_view, double> counts;
    for (const char* name : {"uplink_drops_total", "kernel_inquiries_total", "kernel_path_shrinks_total",
                             "kernel_duplicate_requests_total", "kernel_calls_total"})
      counts[name] = 0;
    rig_.run([&] {
      Threads stalls(rig_.world->loop());
      for (sim::Machine* machine : readers_) {
        if (crowd.stalls) stalls.spawn([this, machine] { stall_to_the_end(*machine); });
      }
      rig_.world->loop().sleep_until(from_);
      for (auto& [name, count] : counts) count -= static_cast<double>(rig_.world->total(name));
      rig_.world->loop().sleep_until(end_);
      for (auto& [name, count] : counts) count += static_cast<double>(rig_.world->total(name));
      stalls.join();
    });
    double bytes = 0;
    double spread = 0;
    double least_finished = shares_.front().finished;
    for (const Share& share : shares_) {
      // A reader that stalls late would still get its tiles' earlier time.
      least_finished = std::min(least_finished, share.finished);
      bytes += share.finished;
      spread += share.spread;
    }
    const double seconds = std::chrono::duration<double>(kMeasured).count();
    Figures figures;
    figures.useful = bytes / seconds / crowd.uplink.bytes_per_second / (1 - crowd.loss);
    figures.least = std::ranges::min(shares_, {}, &Share::spread).spread / spread * crowd.readers;
    figures.least_finished = least_finished / bytes * crowd.readers;
    figures.small_p99 = small.empty() ? kMeasured : small[small.size() * 99 / 100];
    figures.listing_p50 = listings.empty() ? kMeasured : listings[listings.size() / 2];
    figures.drops = counts["uplink_drops_total"] * kTile / bytes;
    figures.inquiries = counts["kernel_inquiries_total"] * kTile / bytes;
    figures.repeats = counts["kernel_duplicate_requests_total"] / counts["kernel_calls_total"];
    figures.shrinks = static_cast<int64_t>(counts["kernel_path_shrinks_total"]);
    figures.given_up = given_up_;
    fmt::print(
        "useful {:.3f}, least {:.2f}, small p99 {:.1f} ms, listing p50 {:.1f} ms, drops {:.3f}, "
        "inquiries {:.2f}, repeats {:.2f}, given up {}, shrinks {}\n",
        figures.useful, figures.least, figures.small_p99 / 1.0ms, figures.listing_p50 / 1.0ms, figures.drops,
        figures.inquiries, figures.repeats, given_up_, figures.shrinks);
    return figures;
  }

  static void expect_full_and_fair(const Figures& figures, double useful, Duration small_p99) {
    EXPECT_GT(figures.useful, useful);
    EXPECT_GT(figures.least, 0.7);
    EXPECT_GT(figures.least_finished, 0.4);
    EXPECT_LT(figures.small_p99, small_p99);
    EXPECT_EQ(figures.given_up, 0);
  }

  Rig rig_{GetParam()};
  const Instant from_ = rig_.now() + kWarmUp;
  const Instant end_ = from_ + kMeasured;
  std::vector<Share> shares_;
  std::vector<sim::Machine*> readers_;
  std::vector<Address> favoured_;
  int64_t given_up_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, FullLink, ::testing::ValuesIn(test::seeds(1)));

// An idle link's round trip is 2 ms.
TEST_P(FullLink, ItCarriesUsefulBytesAndNothingSmallWaits) {
  const Figures figures = measure({});
  expect_full_and_fair(figures, 0.9, 7ms);
  EXPECT_LT(figures.listing_p50, 6ms);
  EXPECT_EQ(figures.drops, 0);
  EXPECT_LT(figures.inquiries, 0.1);
}

// Jitter keeps packets in order, so a busy link's round trip is 4 ms. The p99 has a loss, and takes two.
TEST_P(FullLink, SoItDoesWithLossJitterAndStalledReaders) {
  const Figures figures = measure({.readers = 700,
                                   .uplink = {200'000'000, 500},
                                   .loss = 0.02,
                                   .delay = 700us,
                                   .jitter = 1400us,
                                   .stalls = true});
  expect_full_and_fair(figures, 0.9, 18ms);
  EXPECT_LT(figures.drops, 0.05);
  EXPECT_LT(figures.inquiries, 0.2);
}

TEST_P(FullLink, ALinkThatStallsForHalfOfTheTimeIsUsedInTheOtherHalf) {
  const Figures figures = measure({.uplink = {200'000'000, 500, 12ms}, .loss = 0.02});
  expect_full_and_fair(figures, 0.5 * 0.8, 70ms);
}

// A tunnel that waits for a core delays everything, however little is sent.
TEST_P(FullLink, DelayThatComesAndGoesIsNotTakenForAQueue) {
  const Figures figures = measure({.loss = 0.02}, [&](const sim::Machine& /*server*/) {
    rig_.add_client({}, [&](Client& client) {
      for (Loop& loop = client.kernel->loop(); rig_.now() < end_; loop.sleep_for(15ms))
        rig_.world->network().delay = 1ms + (loop.random_below(4) == 0 ? 0 : loop.random_below(5000)) * 1us;
    });
  });
  EXPECT_GT(figures.useful, 0.8);
}

TEST_P(FullLink, AnotherServerIsAnsweredAtOnceWhileNoReaderSendsReceipts) {
  sim::Machine& other = rig_.world->add_machine("other");
  favoured_ = {address_of(other)};
  // Servers call each other on the first loop.
  const Crowd crowd{.readers = 100, .shards = 0};
  const sim::Machine& server = add_server(crowd);
  add_readers(crowd, server);
  other.start([&] {
    Client client{.kernel = Kernel::open(other.loop(), address_of(other)).value()};
    client.kernel->hint(key_number(1).port, address_of(server));
    other.loop().sleep_until(from_ - 1s);
    ASSERT_TRUE(client.call("0", Resend::harmless));
    other.loop().sleep_until(from_);
    for (int count = 0; count < 40; ++count, other.loop().sleep_for(20ms))
      EXPECT_TRUE(client.call("16000", Resend::harmless, 15ms));
  });
  rig_.run([&] {
    rig_.world->loop().sleep_until(from_);
    for (sim::Machine* reader : readers_) reader->pause();
    rig_.sleep(1s);
    for (sim::Machine* reader : readers_) reader->resume();
  });
}

TEST_P(FullLink, RepliesShareItWithCells) {
  const Figures figures = measure({.by_calls = 150, .loss = 0.02});
  expect_full_and_fair(figures, 0.9, 14ms);
  EXPECT_LT(figures.listing_p50, 6ms);
}

TEST_P(FullLink, AQueueTooShortToShowAsDelaySeldomOverflows) {
  const Figures figures = measure({.uplink = {100'000'000, 64}, .mtu = 1500});
  EXPECT_GT(figures.useful, 0.7);
  EXPECT_LT(figures.small_p99, 8ms);
  EXPECT_LT(figures.drops, 2);
}

TEST_P(FullLink, ItIsSharedAtTheWorstLoss) {
  const Figures figures = measure({.readers = 100, .loss = 0.3, .mtu = 1500});
  EXPECT_GT(figures.useful, 0.8);
  EXPECT_GT(figures.least, 0.7);
}

TEST_P(FullLink, DistantReadersFillIt) {
  expect_full_and_fair(measure({.readers = 100, .delay = 10ms}), 0.9, 35ms);
}

TEST_P(FullLink, NearReadersOfASlowLinkDoToo) {
  expect_full_and_fair(measure({.readers = 30, .uplink = {12'500'000, 1000}, .delay = 50us, .mtu = 1500}),
                       0.8, 10ms);
}

// They are too few for a crowd, and the queue holds seconds of what the link carries.
TEST_P(FullLink, AFewReadersKeepADeepQueueShort) {
  const Figures figures =
      measure({.readers = 6, .threads = 16, .uplink = {6'000'000, 10'000}, .delay = 50us, .mtu = 1500});
  expect_full_and_fair(figures, 0.7, 20ms);
  EXPECT_EQ(figures.drops, 0);
}

TEST_P(FullLink, AQueueThatDropsBurstsButNoTracersSeldomOverflows) {
  const Figures figures = measure(
      {.readers = 10, .threads = 16, .uplink = {6'000'000, 10'000, {}, 48'000}, .delay = 50us, .mtu = 1500});
  expect_full_and_fair(figures, 0.7, 20ms);
  EXPECT_LT(figures.drops, 2);
}

TEST_P(FullLink, ReadersWhoseOwnLinksAreSlowHoldUpNoOther) {
  Duration slowest{};
  measure({.readers = 2, .threads = 32, .delay = 50us}, [&](const sim::Machine& server) {
    rig_.add_client({address_of(server)}, [&](Client& client) {
      ASSERT_TRUE(client.call("0", Resend::harmless));
      Loop& loop = client.kernel->loop();
      for (const sim::Machine* reader : readers_) rig_.world->network().uplinks[reader->ip()] = {5'000, 1000};
      for (loop.sleep_until(from_); rig_.now() < end_; loop.sleep_for(400ms)) {
        const Instant began = rig_.now();
        EXPECT_TRUE(parallel_for(loop, 32, 32, [&](size_t) -> Result<void> {
          WICK_TRY(read(client));
          return {};
        }));
        slowest = std::max(slowest, rig_.now() - began);
      }
    });
  });
  // The link carries the megabyte in 11 ms.
  EXPECT_LT(slowest, 20ms);
}

TEST_P(FullLink, AnAwaitedReadWaitsForNoGuessNotEvenItsOwn) {
  Duration slowest{};
  measure({.readers = 100, .are_awaited = false}, [&](const sim::Machine& server) {
    rig_.add_client({address_of(server)}, [&](Client& client) {
      ASSERT_TRUE(client.call("0", Resend::harmless));
      Loop& loop = client.kernel->loop();
      Share guessed;
      Threads guesses(loop);
      for (int count = 0; count < 50; ++count)
        guesses.spawn([&] { read_to_the_end(client, false, guessed, false); });
      for (loop.sleep_until(from_); rig_.now() < end_; loop.sleep_for(50ms)) {
        const Instant began = rig_.now();
        EXPECT_TRUE(read(client));
        slowest = std::max(slowest, rig_.now() - began);
      }
      guesses.join();
      EXPECT_GT(guessed.finished, 0);
    });
  });
  // A turn for each of the guessers takes 33 ms.
  EXPECT_LT(slowest, 15ms);
}

TEST_P(FullLink, AReaderIsToldOfTheQueueAndWhatItGivesUpIsNotSent) {
  int refusals = 0;
  const Figures figures = measure({.readers = 100}, [&](const sim::Machine& server) {
    for (int count = 0; count < 100; ++count) {
      rig_.add_client({address_of(server)}, [&](Client& client) {
        ASSERT_TRUE(client.call("0", Resend::harmless));
        Loop& loop = client.kernel->loop();
        // The first of these uses up the reader's share for now.
        for (loop.sleep_until(from_ + Duration(loop.random_below(kMeasured.count())) / 2); rig_.now() < end_;
             loop.sleep_for(1s)) {
          std::ignore = parallel_for(loop, 8, 8, [&](size_t) -> Result<void> {
            const Result<Bytes> got = read(client, {.most_wait = 5ms});
            if (got) return {};
            ++refusals;
            EXPECT_EQ(got.error().code, Code::busy);
            EXPECT_GT(kernel::Ranges::of(*client.kernel)->queue_at(key_number(1).port).wait, 5ms);
            return {};
          });
        }
      });
    }
  });
  EXPECT_GT(refusals, 700);
  // All that they asked for would take over a fifth of the link.
  EXPECT_GT(figures.useful, 0.83);
}

TEST_P(FullLink, ItFollowsALinkWhoseSpeedAndDelayChange) {
  const Figures figures =
      measure({.uplink = {20'000'000, 500}, .delay = 100us}, [&](const sim::Machine& server) {
        rig_.add_client({}, [&](Client& client) {
          client.kernel->loop().sleep_until(from_ - 300ms);
          rig_.world->network().uplinks[server.ip()].bytes_per_second *= 5;
          rig_.world->network().delay = 3ms;
        });
      });
  EXPECT_GT(figures.useful, 5 * 0.85);
}

}  // namespace
}  // namespace wick::testing

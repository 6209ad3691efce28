// The path for ranges, with an end that has the channel's keys and keeps none of the rules.
#include <deque>

#include "kernel/ranges/range_frames.h"
#include "kernel/raw_peer.h"
#include "kernel/rig.h"
#include "support/seeds.h"

namespace wick::testing {
namespace {

using kernel::FrameType;
using kernel::RangeBytes;
using kernel::RangeQuery;

const Bytes& answer() {
  static const Bytes bytes = pattern(kernel::kMostRangeBytes + kSafeDatagram, 1);
  return bytes;
}

// Makes frames whose fields are mostly plausible, so that they get past the first checks.
class Frames {
 public:
  explicit Frames(Loop& loop) : loop_(loop) {}

  uint32_t below(uint64_t limit) { return static_cast<uint32_t>(loop_.random_below(limit)); }
  uint32_t near(uint32_t usual) {
    constexpr std::array<uint32_t, 5> kEdges = {0, kernel::kMostRangeBytes, kernel::kParityOffset, UINT16_MAX,
                                                UINT32_MAX};
    return below(12) == 0 ? kEdges.at(below(kEdges.size())) + below(3) - 1 : usual;
  }

  static std::string frame(FrameType type, const std::vector<uint32_t>& numbers, std::string_view rest = {}) {
    std::string bytes(kernel::kRangeFrameLead + numbers.size() * sizeof(uint32_t), '\0');
    kernel::Writer out(bytes.data());
    write_range_lead(out, type, bytes.size() + rest.size());
    for (const uint32_t number : numbers) out.number(number);
    return bytes.append(rest);
  }

  // Cuts it short or lengthens it. Its stated size is sometimes left as it was.
  std::string misshapen(std::string whole) {
    whole.resize(kernel::kRangeFrameLead + below(whole.size() + 8), 'x');
    kernel::Writer out(whole.data());
    if (below(2) == 0) write_range_lead(out, FrameType{static_cast<uint8_t>(whole[0])}, whole.size());
    return whole;
  }

  // A receipt for one of the latest tracers, or a tracer, or news of a queue.
  std::string about_the_link(uint32_t tracers) {
    std::string bytes(1 + 2 * sizeof(uint32_t), '\0');
    kernel::Writer out(bytes.data());
    const FrameType type = below(8) > 0    ? FrameType::receipt
                           : below(2) == 0 ? FrameType::tracer
                                           : FrameType::queued;
    write_type(out, type).number(near(tracers - below(8))).number(near(below(3000)));
    return type == FrameType::receipt ? bytes : bytes.substr(0, 1 + sizeof(uint32_t));
  }

  std::string from_reader(uint32_t serial) {
    if (below(4) == 0) {
      const FrameType type{static_cast<uint8_t>(std::to_underlying(FrameType::inquiry) + below(6))};
      return frame(type, {near(below(2) == 0 ? serial - below(20) : below(kMaxDatagram))});
    }
    const uint32_t begin = near(below(kernel::kMostRangeBytes));
    const kernel::Ask ask{
        near(serial - below(3)),
        near(serial),
        static_cast<uint16_t>(near(kSafeDatagram + below(below(2) == 0 ? 2 : kMaxDatagram))),
        static_cast<uint8_t>(below(256)),
        {{static_cast<char>(below(4))}, {begin, near(begin + below(1 << below(19)))}}};
    std::string bytes(kernel::Ask::kFrameSize, '\0');
    ask.write(kernel::Writer(bytes.data()));
    return bytes;
  }

 private:
  Loop& loop_;
};

// The first byte of a subject chooses an answer at once, one of the wrong size, a handler's, or its refusal.
struct Source final : kernel::RangeSource {
  std::optional<RangeBytes> read_at_once(Loop& /*loop*/, const RangeQuery& query) override {
    EXPECT_TRUE(query.span.begin < query.span.end && query.span.end <= kernel::kMostRangeBytes);
    if (query.subject[0] > 1) return std::nullopt;
    return RangeBytes{Bytes(), answer().slice(query.span.begin, query.span.size() + query.subject[0])};
  }
  Operation operation() const override { return 77; }
};

class HostileRanges : public ::testing::TestWithParam<uint64_t> {
 protected:
  static Result<RangeBytes> read(Kernel& kernel, uint32_t head, uint32_t bulk, Duration patience) {
    const Instant deadline = kernel.loop().now() + patience;
    Result<RangeBytes> got = kernel::Ranges::of(kernel)->read_range(
        {.port = key_number(1).port, .head_size = head, .bulk_size = bulk, .deadline = deadline});
    EXPECT_LE(kernel.loop().now(), deadline + 1ms);
    return got;
  }
  static bool is_right(const RangeBytes& got, uint32_t head, uint32_t bulk) {
    return got.head.view() == answer().view().substr(0, head) &&
           got.bulk.view() == answer().view().substr(head, bulk);
  }

  // Runs the script with a kernel that has an open channel to the raw server.
  void with_raw_server(const std::function<void(Kernel&, RawPeer&)>& script) {
    rig_.run([&] {
      Loop& loop = rig_.world->loop();
      const auto kernel = Kernel::open(loop, {}).value();
      const Address address{kernel->address().ip, kServerPort};
      RawPeer server(loop, address);
      server.serve(key_number(1));
      kernel->hint(key_number(1).port, address);
      kernel->warm(key_number(1).port);
      rig_.sleep(1ms);
      ASSERT_TRUE(server.connected());
      rig_.world->network() = faults_;
      script(*kernel, server);
    });
  }

  // Reads side by side, while the server sends what `lie` makes for one of the latest reads and serials.
  // Gives how many succeeded.
  int read_beside(const std::function<std::string(Frames&, uint32_t read, uint32_t serial)>& lie,
                  bool must_be_right) {
    int successes = 0;
    with_raw_server([&](Kernel& kernel, RawPeer& server) {
      Loop& loop = kernel.loop();
      Frames frames(loop);
      uint32_t begun = 0;
      Threads liar(loop);
      liar.spawn([&] {
        for (;; loop.sleep_for(frames.below(50) == 0 ? 2ms : 10us)) {
          const auto asks = static_cast<uint32_t>(loop.counter("kernel_asks_total"));
          server.send_frames(lie(frames, begun - frames.below(4), asks - frames.below(4)));
        }
      });
      EXPECT_TRUE(parallel_for(loop, 200, 3, [&](size_t) -> Result<void> {
        const uint32_t head = frames.below(2) * 2080;
        const uint32_t bulk = 1 + frames.below(kLargest - head);
        sizes_[++begun] = head + bulk;
        if (const auto got = read(kernel, head, bulk, 30ms)) {
          ++successes;
          EXPECT_TRUE(must_be_right ? is_right(*got, head, bulk) : got->size() == head + bulk);
        }
        return {};
      }));
    });
    return successes;
  }

  // Bytes that are right for their place, cut anywhere. A few lie past the answer's end.
  std::string true_cell(Frames& frames, uint32_t read, uint32_t serial) {
    const uint32_t size = frames.below(300) == 0 ? kLargest : sizes_[read];
    const uint32_t offset = frames.below(size + 1) / 500 * 500 + frames.below(2) * frames.below(500);
    return Frames::frame(
        FrameType::cell, {frames.near(serial), read, offset},
        answer().view().substr(0, std::max(size, offset)).substr(offset, frames.below(1000)));
  }
  static std::string false_settled(Frames& frames, uint32_t serial) {
    std::vector<uint32_t> serials(1 + frames.below(4));
    for (uint32_t& each : serials) each = frames.near(serial - frames.below(4));
    return Frames::frame(FrameType::settled, serials);
  }

  static constexpr uint32_t kLargest = 12'000;
  std::map<uint32_t, uint32_t> sizes_;  // By the number of the read.
  sim::Network faults_;                 // Once the channel is open.
  Rig rig_{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Seeds, HostileRanges, ::testing::ValuesIn(test::seeds(3)));

TEST_P(HostileRanges, MalformedAsksLeaveAServerServingOthers) {
  rig_.world->network().mtu = 9000;
  const auto handler = [](Loop& loop, Listener&, const Request& request) -> Result<Message> {
    kernel::Reader in(request.message.bulk.view());
    const std::optional<RangeQuery> query = RangeQuery::read(in);
    if (!query) return request.message;
    loop.sleep_for(Duration(loop.random_below(Duration(200ms).count())));
    if (query->subject[0] == 3) return fail(Code::denied);
    return Message{"", answer().slice(query->span.begin, query->span.size())};
  };
  const sim::Machine& server = rig_.add_server(
      {.handler = handler, .shards = GetParam() % 2 * 2, .ranges = std::make_shared<Source>()});
  bool has_ended = false;
  rig_.add_client({address_of(server)}, [&](Client& client) {
    while (!has_ended) {
      ASSERT_TRUE(client.call("well", Resend::harmless));
      const auto got = read(*client.kernel, 0, 9000, 1s);
      ASSERT_TRUE(got && is_right(*got, 0, 9000));
      client.kernel->loop().sleep_for(10ms);
    }
  });
  rig_.run([&] {
    Frames frames(rig_.world->loop());
    // Each leaves with asks still open.
    for (int channel = 0; channel < 3; ++channel) {
      RawPeer reader(rig_.world->loop(), {});
      reader.connect(key_number(1).port, address_of(server));
      rig_.sleep(10ms);
      for (uint32_t serial = 1; serial < 1500; rig_.sleep(100us)) {
        std::string packet;
        for (uint32_t count = frames.below(20); count > 0; --count) packet += frames.from_reader(++serial);
        reader.send_frames(packet + frames.misshapen(frames.from_reader(serial)));
        reader.heard.clear();
      }
    }
    rig_.sleep(1s);
    has_ended = true;
  });
  EXPECT_GT(rig_.world->total("kernel_asks_handled_total"), 256);
}

// They are enough to make the server share its link out, and they send false receipts or none.
TEST_P(HostileRanges, ACrowdThatLiesAboutTheLinkLeavesItUsable) {
  const sim::Machine& server =
      rig_.add_server({.shards = GetParam() % 2 * 2, .ranges = std::make_shared<Source>()});
  rig_.world->network().mtu = 9000;
  rig_.world->network().uplinks = {{server.ip(), {15'000'000, 500}}};
  bool has_ended = false;
  rig_.add_client({address_of(server)}, [&](Client& client) {
    for (Loop& loop = client.kernel->loop(); !has_ended; loop.sleep_for(10ms)) {
      ASSERT_TRUE(client.call("well", Resend::harmless, 1s));
      const auto got = read(*client.kernel, 0, 60'000, 5s);
      ASSERT_TRUE(got && is_right(*got, 0, 60'000));
    }
  });
  rig_.run([&] {
    Frames frames(rig_.world->loop());
    std::deque<RawPeer> crowd;
    while (crowd.size() < 24)
      crowd.emplace_back(rig_.world->loop(), Address()).connect(key_number(1).port, address_of(server));
    rig_.sleep(10ms);
    for (uint32_t serial = 1; serial < 8000; ++serial, rig_.sleep(200us)) {
      RawPeer& reader = crowd[frames.below(crowd.size())];
      std::string packet = frames.from_reader(serial);
      for (int count = 0; count < 50; ++count) packet += frames.about_the_link(frames.below(serial));
      reader.send_frames(packet);
      reader.heard.clear();
    }
    crowd.clear();
    rig_.sleep(1s);
    has_ended = true;
  });
  EXPECT_GT(rig_.world->total("kernel_link_waits_total"), 0);
}

TEST_P(HostileRanges, CellsThatOverlapAndSettlingThatLiesNeverMakeAWrongAnswer) {
  const auto lie = [&](Frames& frames, uint32_t read, uint32_t serial) {
    return frames.below(8) == 0 ? false_settled(frames, serial) : true_cell(frames, read, serial);
  };
  EXPECT_GT(read_beside(lie, true), 50);
}

// The caller checks the bytes, so here they may be wrong.
TEST_P(HostileRanges, MalformedCellsAndParityEndEveryReadInTime) {
  faults_ = {.loss = 0.1, .reorder = 0.1};
  const auto lie = [&](Frames& frames, uint32_t read, uint32_t serial) {
    const uint32_t way = frames.below(200);
    if (way == 1) return frames.about_the_link(serial);
    if (way == 0) return Frames::frame(FrameType::refused, {frames.near(read)});
    if (way < 10) return frames.misshapen(true_cell(frames, read, serial));
    if (way < 20) return frames.misshapen(false_settled(frames, serial));
    if (way < 40) return false_settled(frames, serial);
    if (way >= 80) return true_cell(frames, read, serial);
    const uint32_t offset =
        frames.near(kernel::kParityOffset + frames.below(2) * frames.below(kSafeDatagram));
    return Frames::frame(FrameType::cell, {serial, read, offset}, std::string(frames.below(1150), 'p'));
  };
  EXPECT_GT(read_beside(lie, false), 0);
}

TEST_P(HostileRanges, AServerThatSettlesEverythingAndSendsNothingCostsOnlyTheDeadline) {
  const auto lie = [](Frames&, uint32_t, uint32_t) {
    return Frames::frame(FrameType::settled, {UINT32_MAX});
  };
  EXPECT_EQ(read_beside(lie, true), 0);
}

TEST_P(HostileRanges, AnAnswerWithTooManyHolesIsRefused) {
  with_raw_server([&](Kernel& kernel, RawPeer& server) {
    Threads liar(kernel.loop());
    liar.spawn([&] {
      for (uint32_t offset = 1;; offset += 2, rig_.sleep(10us))
        server.send_frames(Frames::frame(FrameType::cell, {1, 1, offset}, "x"));
    });
    const Instant began = rig_.now();
    EXPECT_EQ(read(kernel, 0, 256 << 10, 10s).error().code, Code::denied);
    EXPECT_LT(rig_.now() - began, 100ms);
  });
}

}  // namespace
}  // namespace wick::testing

// The library's clients all run in this process, each sending from its workstation's address. So they can be
// cut off and crashed, while it is the mounts, which are processes of their own, that can be paused.
#include "tools/verify/real_testbed.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <csignal>

#include "admin/survey.h"
#include "client/connect/connect.h"
#include "client/connect/faults.h"
#include "node/local/node_process.h"
#include "platform/random.h"
#include "platform/socket.h"
#include "tools/verify/mounted_view.h"

namespace wick::verify {
namespace {

namespace fs = std::filesystem;

// Its arguments are the job's name, its seconds of work, and the witness's port.
constexpr char kJobScript[] = R"(echo "$0 $WICK_ATTEMPT" >/dev/udp/127.0.0.1/$2 || exit
sleep $1 && echo $WICK_ATTEMPT >$0 && echo $WICK_ATTEMPT)";

Result<void> replace_folder(const Path& folder, const std::optional<Path>& with) {
  std::error_code error;
  fs::remove_all(folder, error);
  if (!error && with && fs::exists(*with)) fs::copy(*with, folder, fs::copy_options::recursive, error);
  return error ? system_error("cannot replace " + folder.string(), error.value()) : Result<void>();
}

// Mostly near the starts of files, since some are long runs of zeros that nothing reads.
Result<void> flip_bits(const Path& folder, Random random) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder, error)) {
    if (!entry.is_regular_file() || entry.file_size() == 0 || !random.chance(0.3)) continue;
    const Descriptor file(::open(entry.path().c_str(), O_RDWR | O_CLOEXEC));
    for (int flip = 0; flip < 3; ++flip) {
      const off_t offset = random.below(entry.file_size() >> random.below(8));
      uint8_t byte = 0;
      const bool read = ::pread(file.get(), &byte, 1, offset) == 1;
      byte ^= 1 << random.below(8);
      if (!read || ::pwrite(file.get(), &byte, 1, offset) != 1)
        return system_error("cannot damage " + entry.path().string());
    }
  }
  return {};
}

class RealTestbed final : public Testbed {
 public:
  RealTestbed(LinuxLoop& loop, ScratchCluster& cluster, uint64_t seed)
      : loop_(loop), cluster_(cluster), random_(~seed) {}

  Result<void> open() {
    nodes_ = WICK_TRY(list_nodes(folder_));
    login_ = WICK_TRY(read_toml<LoginFile>(folder_.login())).login;
    faults_ = WICK_TRY(map_faults_to_change(folder_.faults()));
    faults_->any = true;
    witness_socket_ = WICK_TRY(loop_.bind({kObserverIp}));
    witness_socket_->set_receiver([this](Address /*from*/, std::span<const uint8_t> datagram) {
      const std::string line(datagram.begin(), datagram.end());
      const size_t space = line.find(' ');
      if (witness_) witness_(line.substr(0, space), parse_value(line.substr(space + 1)));
    });
    return {};
  }

  Loop& loop() override { return loop_; }
  Loop& loop_of(const std::string& /*workstation*/) override { return loop_; }
  Login login() override { return login_; }

  std::vector<std::string> nodes(Role role) override {
    std::vector<std::string> names;
    for (const ListedNode& node : nodes_) {
      if (node.role == role) names.push_back(node.name);
    }
    return names;
  }

  Result<std::unique_ptr<Session>> connect(const std::string& workstation, SessionOptions options) override {
    options.pass = login().file_pass;
    options.address.ip = listed(workstation).address.ip;
    const ClusterAddress address = WICK_TRY(read_cluster_address(folder_));
    // Only clients obey the faults: this process also watches the cluster.
    WICK_TRY(obey_faults(loop_, folder_.faults()));
    const Finally plain([this] { loop_.wrap_sockets(nullptr); });
    return Session::open(loop_, address, options);
  }

  std::unique_ptr<NameView> mount(const std::string& workstation) override {
    const std::optional<Path> point = cluster_.mount_point(workstation);
    return point ? make_mounted_view(loop_, *point) : nullptr;
  }

  Command job(const std::string& name, Duration work) override {
    return {.arguments = {"bash", "-c", kJobScript, name, fmt::format("{:.3f}", work / 1.0s),
                          std::to_string(witness_socket_->address().udp_port)},
            .cwd = kOutputs,
            .network = true};
  }

  void set_witness(Witness witness) override { witness_ = std::move(witness); }

  bool can(Act act) override { return act != Act::cut_power && act <= Act::damage_disk; }

  Result<void> act(Act act, const std::string& node) override {
    switch (act) {
      case Act::kill:
        return cluster_.signal(node, SIGKILL);
      case Act::pause:
        return cluster_.signal(node, SIGSTOP);
      case Act::resume:
        return cluster_.signal(node, SIGCONT);
      case Act::start:
        return start(node);
      case Act::change_address:
        return move_local_nodes(folder_, {&listed(node), 1});
      default:
        return harm_disk(act, node);
    }
  }

  Result<void> add_server() override {
    const std::vector<std::string> before = nodes(Role::server);
    WICK_TRY(add_local_nodes(loop_, folder_, {.servers = before.size() + 1}));
    nodes_ = WICK_TRY(list_nodes(folder_));
    for (const std::string& server : nodes(Role::server)) {
      if (std::ranges::count(before, server) == 0) WICK_TRY(start(server));
    }
    return {};
  }

  void set_network_faults(const NetworkFaults& network_faults) override {
    faults_->loss = network_faults.loss * Faults::kAlways;
    faults_->duplicate = network_faults.duplicate * Faults::kAlways;
    faults_->reorder = network_faults.reorder * Faults::kAlways;
    faults_->corrupt = network_faults.corrupt * Faults::kAlways;
    faults_->jitter = network_faults.jitter;
  }

  void partition(const std::vector<std::string>& side, bool one_way) override {
    faults_->end_partition();
    faults_->one_way = one_way;
    for (const std::string& node : side) faults_->cut_off[listed(node).address.ip & 0xffff] = true;
  }

  std::string trouble() override {
    const Result<Survey> survey = survey_when_whole(loop_, folder_, loop_.now());
    if (!survey) return survey.error().message;
    for (const Survey::Node& node : survey->nodes) {
      if (const Result<void> runs = cluster_.signal(node.name, 0); !runs)
        return node.name + ": " + runs.error().message;
      if (!node.waiting_for.empty()) return node.name + ": " + node.waiting_for;
    }
    return {};
  }

  Result<uint64_t> files_short_of_copies() override {
    const std::optional<uint64_t> count = WICK_TRY(survey_cluster(loop_, folder_)).files_short_of_copies;
    if (!count) return fail(Code::unavailable, "a group has no leader, or a server is checking its copies");
    return *count;
  }

 private:
  ListedNode& listed(const std::string& name) { return *std::ranges::find(nodes_, name, &ListedNode::name); }

  // Waits until the node holds its lock, so that the next fault can find its process.
  Result<void> start(const std::string& node) {
    const NodeProcess process = WICK_TRY(NodeProcess::start(folder_, node));
    for (; !node_pid(folder_, node); loop_.sleep_for(2ms)) {
      if (process.wait_for_exit(0s))
        return fail(Code::unavailable, "it did not start: " + last_words(folder_, node));
    }
    return {};
  }

  Result<void> harm_disk(Act act, const std::string& node) {
    const Path data = folder_.data(node);
    const Path copy = folder_.node(node) / "old-data";
    const Random random(random_.next());
    Result<void> outcome;
    loop_.offload([&] {
      if (act == Act::copy_disk) outcome = replace_folder(copy, data);
      if (act == Act::put_copy_back) outcome = replace_folder(data, copy);
      if (act == Act::wipe_disk) outcome = replace_folder(data, std::nullopt);
      if (act == Act::damage_disk) outcome = flip_bits(data, random);
    });
    return outcome;
  }

  LinuxLoop& loop_;
  ScratchCluster& cluster_;
  const Folder& folder_ = cluster_.folder();
  Random random_;
  std::vector<ListedNode> nodes_;
  Login login_;
  std::shared_ptr<Faults> faults_;
  Witness witness_;
  std::unique_ptr<Socket> witness_socket_;
};

}  // namespace

Result<std::unique_ptr<Testbed>> make_real_testbed(LinuxLoop& loop, ScratchCluster& cluster, uint64_t seed) {
  auto testbed = std::make_unique<RealTestbed>(loop, cluster, seed);
  WICK_TRY(testbed->open());
  return testbed;
}

}  // namespace wick::verify

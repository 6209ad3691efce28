// Jobs, processes and segments.
#include "wick/jobs.h"

#include <algorithm>

#include "binding.h"
#include "client/connect/text.h"
#include "client/jobs/request.h"
#include "protocol/cluster.h"
#include "wick/processes.h"

namespace wick::python {
namespace {

using namespace py::literals;
using namespace std::string_literals;

// What wick.Job and wick.Process both are: a capability, and the connection on which to use it.
struct Handle {
  std::shared_ptr<PyConnection> connection;
  Capability capability;
};
struct Job : Handle {};
struct Process : Handle {};

// A keyword's value, as the command line would have it.
std::string option_text(const py::handle& value) {
  if (py::isinstance<Job>(value)) return value.cast<const Job&>().capability.text();
  if (py::isinstance<py::float_>(value)) {
    // This keeps every digit and has no exponent, which a time may not have.
    const py::object exact =
        py::module_::import("decimal").attr("Decimal")(py::str(py::float_(value.cast<double>())));
    return text_from(py::str("{:f}").format(exact));
  }
  return text_from(py::isinstance<py::int_>(value) ? py::str(value) : value);
}

std::vector<std::string> option_texts(const JobOption& option, const py::object& value) {
  if (value.is_none()) return {};
  if (option.arity == JobOption::Arity::flag) {
    if (!py::isinstance<py::bool_>(value)) raise({Code::invalid, option.keyword + " is True or False"s});
    return std::vector<std::string>(value.cast<bool>() ? 1 : 0);
  }
  std::vector<std::string> texts;
  if (option.arity == JobOption::Arity::many && py::hasattr(value, "keys")) {
    for (const auto& [name, each] : py::dict(value)) {
      if (text_from(name).contains('='))
        raise({Code::invalid, "a name in "s + option.keyword + " cannot hold `=`"});
      texts.push_back(text_from(name) + "=" + option_text(each));
    }
  } else if (option.arity == JobOption::Arity::many &&
             (py::isinstance<py::list>(value) || py::isinstance<py::tuple>(value))) {
    for (const py::handle each : value) {
      if (!each.is_none()) texts.push_back(option_text(each));
    }
  } else {
    texts.push_back(option_text(value));
  }
  return texts;
}

// `keywords` is used up. None counts as not given.
JobRequest read_request(const py::object& argv, py::dict& keywords, JobOption::Scope scope) {
  if (py::isinstance<py::str>(argv) || py::isinstance<py::bytes>(argv)) {
    throw py::type_error("argv is a list of arguments, not one string");
  }
  const auto take = [&](const char* keyword) -> py::object {
    return keywords.attr("pop")(keyword, py::none());
  };
  JobRequest request;
  for (const py::handle argument : argv) request.process.arguments.push_back(text_from(argument));
  if (const py::object input = take("input"); !input.is_none())
    request.process.input = bytes_from(input).view();
  for (const JobOption& option : job_options()) {
    if (option.scope > scope) continue;
    for (const std::string& text : option_texts(option, take(option.keyword))) {
      const Result<void> read = option.read(request, text);
      if (!read) raise({read.error().code, option.keyword + ": "s + read.error().message});
    }
  }
  if (!keywords.empty()) {
    throw py::type_error("unknown keyword: " + py::str(keywords.begin()->first).cast<std::string>());
  }
  if (const Result<void> checked = request.check(); !checked) raise(checked.error());
  return request;
}

Job submit(const std::shared_ptr<PyConnection>& connection, const py::object& argv, const py::object& cwd,
           const py::object& env, const py::object& retries, const py::kwargs& more) {
  py::dict keywords("cwd"_a = cwd, "env"_a = env, "retries"_a = retries, **more);
  JobRequest request = read_request(argv, keywords, JobOption::Scope::queued_job);
  const auto queue = [&](Client& client) -> Result<Capability> {
    WICK_TRY(request.resolve(client));
    return Jobs(client).submit(request.process, request.options);
  };
  return {{connection, connection->call(queue)}};
}

Process spawn(const std::shared_ptr<PyConnection>& connection, const std::string& node,
              const py::object& argv, const py::object& cwd, const py::object& env,
              const std::optional<std::map<std::string, Capability>>& segments, const py::kwargs& more) {
  py::dict keywords("cwd"_a = cwd, "env"_a = env, **more);
  JobRequest request = read_request(argv, keywords, JobOption::Scope::process);
  const auto start = [&](Client& client) -> Result<Capability> {
    WICK_TRY(request.resolve(client));
    return Processes(client).spawn(node, request.process,
                                   segments.value_or(std::map<std::string, Capability>()));
  };
  return {{connection, connection->call(start)}};
}

template <typename Kind>
JobResult wait(const Handle& self, std::optional<double> timeout) {
  return self.connection->call([&, time = timeout.transform(duration_from)](Client& client) {
    // Fetching a long output takes time, so even a wait with a timeout of 0 is given a second for it.
    if (time) client.timeout = std::min(client.timeout, std::max<Duration>(*time, 1s));
    return Kind(in_steps(client)).wait(self.capability, time ? client.session.loop().now() + *time : kNever);
  });
}

// A method of `Jobs` or `Processes` that takes the capability first.
template <typename Self, typename Kind, typename Value, typename... Arguments>
auto method(Result<Value> (Kind::*function)(const Capability&, Arguments...)) {
  return [function](const Self& self, Arguments... arguments) {
    return self.connection->call(
        [&](Client& client) { return (Kind(client).*function)(self.capability, arguments...); });
  };
}

py::str word(const std::string& enumerator) { return py::str(enumerator).attr("lower")(); }

py::bytes logs(const Job& self, bool error, const std::string& frames) {
  std::string text;
  self.connection->call([&](Client& client) {
    return Jobs(in_steps(client))
        .logs(
            self.capability,
            [&](const proto::Attempt&, Stream stream, std::string_view bytes) {
              if (error == (stream == Stream::err)) text += bytes;
              return Result<void>();
            },
            frames);
  });
  return text;
}

std::vector<proto::TaskStatus> tasks(const Job& self) {
  std::vector<proto::TaskStatus> all;
  self.connection->call([&](Client& client) {
    return Jobs(client).outcomes(self.capability, [&](const proto::TaskPage& page) {
      all.insert(all.end(), page.tasks().begin(), page.tasks().end());
      return Result<void>();
    });
  });
  return all;
}

std::optional<std::string> text_if_given(const py::object& value) {
  return value.is_none() ? std::nullopt : std::optional(option_text(value));
}

uint32_t retry(const Job& self, const py::object& frames, bool failed, bool dependants,
               const py::object& cores, const py::object& memory, const py::object& time_limit) {
  const RetryRequest request{
      text_if_given(frames).value_or(""), failed, dependants, text_if_given(cores), text_if_given(memory),
      text_if_given(time_limit)};
  return self.connection->call([&](Client& client) { return request.send(client, self.capability); });
}

uint32_t skip(const Job& self, std::string_view frames) {
  if (frames.empty()) raise({Code::invalid, "say which frames, or \"all\""});
  return method<Job>(&Jobs::skip)(self, frames == "all" ? "" : frames);
}

void bind_reports(py::module_& module) {
  py::class_<JobResult>(module, "Result", "How a job or a process ended.")
      .def_readonly("status", &JobResult::status)
      .def_property_readonly("stdout", [](const JobResult& self) { return py::bytes(self.out); })
      .def_property_readonly("stderr", [](const JobResult& self) { return py::bytes(self.err); })
      .def_property_readonly("node", [](const JobResult& self) { return str_from(self.node); })
      .def_property_readonly("reason", [](const JobResult& self) { return str_from(self.reason); })
      .def_property_readonly(
          "ending", [](const JobResult& self) { return word(proto::Ending::Cause_Name(self.cause)); })
      .def("__repr__", [](const py::object& self) {
        return py::str("Result(status={0.status}, ending={0.ending!r}, reason={0.reason!r}, node={0.node!r})")
            .format(self);
      });

  using Status = proto::JobStatus;
  py::class_<Status>(module, "JobStatus", "A job's progress at one moment.")
      .def_property_readonly("id", &Status::id)
      .def_property_readonly("name", [](const Status& self) { return str_from(self.name()); })
      .def_property_readonly("state",
                             [](const Status& self) { return word(proto::Progress_Name(self.state())); })
      .def_property_readonly("why", [](const Status& self) { return str_from(self.why()); })
      .def_property_readonly("paused", &Status::paused)
      .def_property_readonly("show", [](const Status& self) { return str_from(self.show()); })
      .def_property_readonly("priority", &Status::priority)
      .def_property_readonly("rushed", &Status::rushed)
      .def_property_readonly("service", &Status::service)
      .def_property_readonly("tasks", &Status::tasks)
      .def_property_readonly("counts", [](const Status& self) {
        py::dict counts;
        for (int state = 0; state < std::min(self.counts_size(), proto::Progress_ARRAYSIZE); ++state) {
          counts[word(proto::Progress_Name(state))] = self.counts(state);
        }
        return counts;
      });

  using Task = proto::TaskStatus;
  py::class_<Task>(module, "Task", "One chunk of a job's frames at one moment.")
      .def_property_readonly("first_frame", &Task::first_frame)
      .def_property_readonly("last_frame", &Task::last_frame)
      .def_property_readonly("state",
                             [](const Task& self) { return word(proto::Progress_Name(self.state())); })
      .def_property_readonly("attempts", &Task::attempts)
      .def_property_readonly("why", [](const Task& self) { return str_from(self.why()); })
      .def_property_readonly("node", [](const Task& self) { return str_from(self.node()); });

  using Processor = proto::ProcessorStatus;
  py::class_<Processor>(module, "Processor", "A processor's state and load at one moment.")
      .def_property_readonly("name", [](const Processor& self) { return str_from(self.name()); })
      .def_property_readonly("state",
                             [](const Processor& self) { return word(Processor::State_Name(self.state())); })
      .def_property_readonly(
          "tags", [](const Processor& self) { return std::vector(self.tags().begin(), self.tags().end()); })
      .def_property_readonly("slots", &Processor::slots)
      .def_property_readonly("running", &Processor::running)
      .def_property_readonly("extras", &Processor::extras)
      .def_property_readonly("cores", &Processor::cores)
      .def_property_readonly("gpus", &Processor::gpus)
      .def_property_readonly("gpus_reserved", &Processor::gpus_reserved)
      .def_property_readonly("memory", &Processor::memory);
}

void bind_handles(py::module_& module) {
  py::class_<Job>(module, "Job", "A durably queued job.")
      .def_readonly("capability", &Job::capability)
      .def_property_readonly("id", [](const Job& self) { return sequence_of(self.capability.object); })
      .def(
          "wait", [](const Job& self, std::optional<double> timeout) { return wait<Jobs>(self, timeout); },
          "timeout"_a = py::none(), "Waits for its end. Raises OutcomeUnknown if its processor was lost.")
      .def("logs", logs, "stderr"_a = false, "frames"_a = "", "What every attempt has written so far.")
      .def("tasks", tasks)
      .def("status", method<Job>(&Jobs::status))
      .def("kill", method<Job>(&Jobs::kill), "Returns once its processes are gone or can change nothing.")
      .def("pause", method<Job>(&Jobs::pause), "No more tasks start; those running go on.")
      .def("resume", method<Job>(&Jobs::resume))
      .def("set_priority", method<Job>(&Jobs::set_priority), "priority"_a)
      .def("retry", retry, "frames"_a = "", py::kw_only(), "failed"_a = false, "dependants"_a = false,
           "cores"_a = py::none(), "memory"_a = py::none(), "time_limit"_a = py::none(),
           "Runs the failed frames again, or those named, or \"all\". Returns how many tasks.")
      .def("skip", skip, "frames"_a, "Counts frames, or \"all\", as done, and returns how many tasks.");

  py::class_<Process>(module, "Process", "A process on a named processor.")
      .def_readonly("capability", &Process::capability)
      .def(
          "wait",
          [](const Process& self, std::optional<double> timeout) { return wait<Processes>(self, timeout); },
          "timeout"_a = py::none())
      .def("signal", method<Process>(&Processes::signal), "number"_a)
      .def("kill", method<Process>(&Processes::kill))
      .def("pause", method<Process>(&Processes::pause))
      .def("resume", method<Process>(&Processes::resume));
}

std::vector<Job> jobs(const std::shared_ptr<PyConnection>& connection, size_t limit, bool unfinished,
                      const std::optional<std::string>& name, const std::optional<std::string>& state,
                      const std::optional<std::string>& user, bool everyone, const py::object& show) {
  JobSearch search{unfinished, everyone, name.value_or(""), user};
  if (state) search.states = {*state};
  if (!show.is_none()) search.show = text_from(show);
  std::vector<Job> found;
  for (const proto::JobStatus& job :
       connection->call([&](Client& client) { return search.find(in_steps(client), limit); })) {
    found.push_back({{connection, value_or_raise(Capability::from_wire(job.capability()))}});
  }
  return found;
}

std::vector<proto::ProcessorStatus> processors(PyConnection& connection) {
  const proto::PoolStatus pool = connection.call([](Client& client) { return Jobs(client).pool(); });
  return {pool.processors().begin(), pool.processors().end()};
}

void drain(PyConnection& connection, const std::string& node, bool undo) {
  connection.call([&](Client& client) { return Jobs(client).drain(node, !undo); });
}

Capability create_segment(PyConnection& connection, int64_t size, const std::string& node) {
  if (size < 0) raise({Code::invalid, "the size must not be negative"});
  return connection.call([&](Client& client) { return Processes(client).create_segment(node, size); });
}

void write(PyConnection& connection, const py::object& segment, int64_t offset, const py::object& data) {
  if (offset < 0) raise({Code::invalid, "the offset must not be negative"});
  connection.call([&, text = text_from(segment), bytes = bytes_from(data)](Client& client) -> Result<void> {
    return Processes(for_transfer(client, bytes.size()))
        .write(WICK_TRY(capability_at(client, text)), offset, bytes);
  });
}

void rush(PyConnection& connection, const py::object& job, bool preempt, bool undo) {
  if (preempt && undo) raise({Code::invalid, "preempt and undo do not go together"});
  const auto capability =
      py::isinstance<Job>(job) ? std::optional(job.cast<const Job&>().capability) : std::nullopt;
  const uint64_t id = capability ? 0 : job.cast<uint64_t>();
  const Rush how = undo ? Rush::off : preempt ? Rush::preempting : Rush::ahead;
  connection.call([&](Client& client) -> Result<void> {
    if (!capability) return Jobs(client).rush(id, how);
    return Jobs(client).rush(WICK_TRY(checked_id(client, *capability)), how);
  });
}

void bind_wrangling(py::module_& module, ConnectionClass& connection) {
  using Limit = proto::LimitStatus;
  py::class_<Limit>(module, "Limit", "A counted limit at one moment.")
      .def_property_readonly("name", [](const Limit& self) { return str_from(self.name()); })
      .def_property_readonly("count", &Limit::count)
      .def_property_readonly("in_use", &Limit::in_use)
      .def_property_readonly("withheld", &Limit::withheld)
      .def_property_readonly("per_machine", &Limit::per_machine);
  const auto tag = [](PyConnection& self, const std::string& name, const std::vector<std::string>& nodes,
                      bool undo) {
    self.call([&](Client& client) { return Jobs(client).tag(name, nodes, !undo); });
  };
  const auto limits = [](PyConnection& self) {
    const proto::PoolStatus pool = self.call([](Client& client) { return Jobs(client).pool(); });
    return std::vector(pool.limits().begin(), pool.limits().end());
  };
  const auto set_limit = [](PyConnection& self, const std::string& name, std::optional<uint32_t> count,
                            bool per_machine) {
    self.call([&](Client& client) { return Jobs(client).set_limit(name, count, per_machine); });
  };
  const auto set_wrangler = [](PyConnection& self, const std::string& user, bool undo) {
    self.call([&](Client& client) { return Jobs(client).set_wrangler(user, !undo); });
  };
  connection
      .def("tag", tag, "tag"_a, "nodes"_a, "undo"_a = false, "Gives processors a tag, or takes it away.")
      .def("limits", limits)
      .def("set_limit", set_limit, "name"_a, "count"_a, "per_machine"_a = false,
           "Sets a counted limit; None lifts it.")
      .def("set_wrangler", set_wrangler, "user"_a, "undo"_a = false, "Lets a user rush anyone's job.")
      .def("rush", rush, "job"_a, "preempt"_a = false, "undo"_a = false,
           "Puts a job, or the one with that id, ahead of every user's.");
}

void bind_shares(py::module_& module, ConnectionClass& connection) {
  using Share = proto::ShareStatus;
  py::class_<Share>(module, "Share", "A show's share at one moment. The one with no show is all other jobs'.")
      .def_property_readonly("show", [](const Share& self) { return str_from(self.show()); })
      .def_property_readonly("weight", &Share::weight)
      .def_property_readonly("cores_in_use", &Share::cores_in_use);
  const auto shares = [](PyConnection& self) {
    const proto::PoolStatus pool = self.call([](Client& client) { return Jobs(client).pool(); });
    return std::vector(pool.shares().begin(), pool.shares().end());
  };
  const auto set_share = [](PyConnection& self, const py::object& show, std::optional<uint32_t> weight) {
    self.call([&, name = text_from(show)](Client& client) { return Jobs(client).set_share(name, weight); });
  };
  connection.def("shares", shares)
      .def("set_share", set_share, "show"_a, "weight"_a, "Sets a show's weight; None takes its share away.");
}

void bind_usage(py::module_& module, ConnectionClass& connection) {
  py::class_<PoolUsage>(module, "Usage", "What a show's or a user's attempts have used.")
      .def_property_readonly("show", [](const PoolUsage& self) { return str_from(self.show); })
      .def_property_readonly("user", [](const PoolUsage& self) { return str_from(self.user); })
      .def_readonly("account", &PoolUsage::account)
      .def_readonly("attempts", &PoolUsage::attempts)
      .def_readonly("core_seconds", &PoolUsage::core_seconds)
      .def_readonly("cpu_seconds", &PoolUsage::cpu_seconds);
  const auto usage = [](PyConnection& self, const std::string& by, const py::object& since) {
    const UsageOptions options{by, value_or_raise(parse_duration(option_text(since)))};
    return self.call([&](Client& client) { return Jobs(in_steps(client)).usage(options); });
  };
  connection.def("usage", usage, "by"_a = "show,user", "since"_a = "30d", "As `wick usage`.");
}

template <typename Kind>
Kind handle(const std::shared_ptr<PyConnection>& connection, const py::object& target) {
  const auto resolve = [text = text_from(target)](Client& client) { return capability_at(client, text); };
  return {{connection, connection->call(resolve)}};
}

}  // namespace

void bind_jobs(py::module_& module, ConnectionClass& connection) {
  bind_wrangling(module, connection);
  bind_shares(module, connection);
  bind_usage(module, connection);
  bind_reports(module);
  bind_handles(module);
  connection
      .def("submit", submit, "argv"_a, "cwd"_a = "/", "env"_a = py::none(), "retries"_a = 0,
           "Queues a job durably. More keywords are the options of `wick submit`.")
      .def("job", handle<Job>, "cap"_a, "The job with that capability.")
      .def("jobs", jobs, "limit"_a = 1000, "unfinished"_a = false, py::kw_only(), "name"_a = py::none(),
           "state"_a = py::none(), "user"_a = py::none(), "all"_a = false, "show"_a = py::none(),
           "This login's jobs, the newest first.")
      .def("processors", processors)
      .def("drain", drain, "node"_a, "undo"_a = false, "Gives a processor no more work, or takes it back.")
      .def("spawn", spawn, "node"_a, "argv"_a, "cwd"_a = "/", "env"_a = py::none(), "segments"_a = py::none(),
           "Starts a process on that processor, with no queue.")
      .def("process", handle<Process>, "cap"_a, "The process with that capability.")
      .def("create_segment", create_segment, "size"_a, "node"_a = "p0",
           "Memory on a processor, until that restarts.")
      .def("write", write, "segment"_a, "offset"_a, "data"_a, "Changes the bytes of a segment.");
}

}  // namespace wick::python

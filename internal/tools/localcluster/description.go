package localcluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// DescriptionFile is the file in the cluster's directory that holds its
// Description. It exists only while the cluster is up.
const DescriptionFile = "cluster.json"

// Description lists the nodes of a running cluster.
type Description struct {
	Coordinators []Node `json:"coordinators"`
	Workers      []Node `json:"workers"`
}

// Node is one process of the cluster.
type Node struct {
	ID  string `json:"id"`
	PID int    `json:"pid"`
	// HTTP is a URL; Postgres and RPC are host:port.
	HTTP     string `json:"http"`
	Postgres string `json:"postgres,omitempty"`
	RPC      string `json:"rpc"`
	DataDir  string `json:"data_dir"`
	// Argv restarts the node at the same addresses, even if DataDir was deleted.
	Argv []string `json:"argv"`

	// environment has the variables that the node gets beyond those of the launcher.
	environment []string
}

// ReadDescription reads the description of the cluster that runs in directory.
func ReadDescription(directory string) (Description, error) {
	var description Description
	err := readJSON(filepath.Join(directory, DescriptionFile), &description)
	return description, err
}

// ListURLs returns the HTTP URL of each node.
func ListURLs(nodes []Node) []string {
	urls := make([]string, len(nodes))
	for index, node := range nodes {
		urls[index] = node.HTTP
	}
	return urls
}

func readJSON(path string, content any) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(encoded, content); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// writeJSON replaces the file at path atomically.
func writeJSON(path string, content any) error {
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	defer file.Close()
	encoder := json.NewEncoder(file)
	encoder.SetIndent("", " ")
	if err := encoder.Encode(content); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

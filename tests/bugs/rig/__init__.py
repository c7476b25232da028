"""What the scripts share: ../README.md has a map."""
